"""Finds the suites of Rust tests. Run as a program, it builds them and links each into target/suites.

The runner starts them through those links. `cargo test` would wait for any compiler that uses the folder.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

LINKS = Path("target/suites").absolute()


def name_of(package: dict[str, Any], target: dict[str, Any]) -> str:
    """For instance `lab/survival`, or `lab/lib` for the tests in that crate's modules."""
    crate, kind = Path(package["manifest_path"]).parent.name, target["kind"][0]
    suite = {"test": target["name"], "bin": f"bin-{target['name']}"}.get(kind, "lib")
    return f"{crate}/{suite}"


def discover() -> dict[str, Path]:
    """Each suite that `cargo test --workspace` runs, with the folder in which it does."""
    metadata = subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"])
    return {
        name_of(package, target): Path(package["manifest_path"]).parent
        for package in json.loads(metadata)["packages"]
        for target in package["targets"]
        if target["test"]
    }


def build() -> None:
    """This builds the programs too. Tests ask for more of tokio, so `cargo build` would compile most crates again."""
    command = "cargo test --release --locked --workspace --no-run --message-format=json-render-diagnostics"
    environment = {"RUSTC_WRAPPER": str(Path(__file__).with_name("rustc.sh")), **os.environ}
    cargo = subprocess.run(command.split(), env=environment, stdout=subprocess.PIPE, check=False)
    if cargo.returncode != 0:
        sys.exit(cargo.returncode)
    shutil.rmtree(LINKS, ignore_errors=True)
    for message in map(json.loads, cargo.stdout.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            link = LINKS / name_of(message, message["target"])
            link.parent.mkdir(parents=True, exist_ok=True)
            link.symlink_to(message["executable"])


if __name__ == "__main__":
    build()
