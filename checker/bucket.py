"""An S3 server on one of the lab's clients."""

import json
import os
import subprocess
from pathlib import Path

WEED = Path(__file__).resolve().parents[1] / "target/python/bin/weed"
# The lab does not shape this port, so the server is like storage with a network of its own.
PORT = 7402
KEY, SECRET = "analyst", "a-secret-of-the-check"
ROOT = "s3://lab"
SIGNATURE = ["--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{KEY}:{SECRET}"]
SIGNATURE += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]


def configure():
    """Sets the variables that a lab which is started afterwards needs to find the server."""
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://10.3.0.1:{PORT}",
        AWS_ACCESS_KEY_ID=KEY,
        AWS_SECRET_ACCESS_KEY=SECRET,
        AWS_METADATA_ENDPOINT="http://127.0.0.1:1",
    )


def prepare(folder: Path, s3_port: int, number: int) -> list[str]:
    """Returns the arguments of a server that runs in this new folder."""
    folder.mkdir()
    user = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}
    users = {"identities": [user | {"actions": ["Admin"]}]}
    (folder / "users.json").write_text(json.dumps(users))
    # It puts sockets in /tmp that are named after its ports, so two servers need different numbers.
    first = 10_000 + number * 4
    ports = zip(["master", "volume", "filer"], range(first, first + 3))
    server = f"""server -dir=. -ip=127.0.0.1 -ip.bind=0.0.0.0 -master.peers=none
        -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=64
        -volume.minFreeSpace=0 -s3 -s3.config=users.json -s3.port={s3_port}
        -s3.port.iceberg=0 -s3.port.lance=0""".split()
    server += [f"-{service}.port={port}" for service, port in ports]
    return server


class Bucket:
    def __init__(self, lab):
        """Starts the server, which ends with the lab."""
        self.lab = lab
        folder = lab.folder / "s3"
        server = prepare(folder, PORT, os.getpid() % 2000)
        on_client = [lab.program, "exec", "--dir", lab.folder / "lab", "--node", "client-0", "--"]
        with open(folder / "log", "w") as log:
            weed = subprocess.Popen([*on_client, WEED, *server], cwd=folder, stdout=log, stderr=log)
        is_over = lab.wait_until(lambda: weed.poll() is not None or self._request("", "-X", "PUT"))
        if not is_over or weed.poll() is not None:
            said = (folder / "log").read_text(errors="replace")[-1000:]
            raise RuntimeError(f"the S3 server did not start (`make setup` installs it): {said}")

    def url(self, output: Path):
        return f"{ROOT}/{output.parent.name}"

    def take(self, output: Path):
        """Moves the objects to this folder, if `_SUCCESS` says that they are whole."""
        prefix = f"/{output.parent.name}/"
        if self._request(prefix + "_SUCCESS"):
            output.mkdir()
            for name in ["variants.vcf.gz", "variants.vcf.gz.csi", "variants.vcf.gz.tbi"]:
                self._request(prefix + name, "-o", output / name)
                self._request(prefix + name, "-X", "DELETE")

    def _request(self, path, *options):
        url = f"{os.environ['AWS_ENDPOINT_URL']}/lab{path}"
        done = self.lab.command("exec", "--", "curl", "-sf", *SIGNATURE, url, *options, check=False)
        return done.returncode == 0
