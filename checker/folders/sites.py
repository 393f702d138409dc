"""Where the cohort lies, how commands are run on it, and how that place fails."""

import gzip
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path
from random import Random

from .. import bucket, pileup, power
from ..lab import TIMEOUT_S, parse
from ..nights.truth import digest_of
from .judge import Deed

# In a network namespace of the check's own.
SERVER_PORT, RELAY_PORT = 8333, 8334


class Site:
    url: str

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.began, self.numbers = time.monotonic(), itertools.count()
        self.running: set[subprocess.Popen] = set()
        self.starting, self.writing = threading.Lock(), threading.Lock()

    def now(self) -> float:
        return time.monotonic() - self.began

    def note(self, deed: Deed) -> Deed:
        with self.writing, open(self.folder / "deeds.jsonl", "a") as record:
            record.write(json.dumps(asdict(deed)) + "\n")
        return deed

    def run(self, verb: str, *words: str | Path, samples: dict[str, str], writes: bool, luck: Random | None) -> Deed:
        """With `luck` it may be killed or paused."""
        scratch = self.folder / f"call-{next(self.numbers)}"
        scratch.mkdir()
        output = scratch / "output"
        command = {"run": ["run"], "fetch": ["fetch", self.url]}.get(verb, ["cohort", verb, self.url])
        command = [self.program, *command, *words, "--json", *["-o", output] * writes]
        with self.starting:
            deed = Deed(verb, self.now(), 0, samples=samples)
            process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=os.environ | {"TMPDIR": str(scratch)}
            )
            self.running.add(process)
        if luck and luck.random() < 0.5:
            with suppress(subprocess.TimeoutExpired):
                process.communicate(timeout=0.003 * 2 ** luck.uniform(0, 8))
            deed.was_paused = process.poll() is None and luck.random() < 0.3
            process.send_signal(signal.SIGSTOP if deed.was_paused else signal.SIGKILL)
            if deed.was_paused:
                time.sleep(luck.uniform(0.1, 3))
                # A cut of the power has stopped it too, if that is under way.
                with self.starting:
                    process.send_signal(signal.SIGCONT)
        printed, said = process.communicate(timeout=TIMEOUT_S)
        with self.starting:
            self.running.remove(process)
        deed.end, deed.status = self.now(), None if process.returncode == -signal.SIGKILL else process.returncode
        deed.error = (parse(printed) or {}).get("error", said.decode()) if deed.status else ""
        if output.exists() or (writes and deed.status == 0):
            read_output(deed, output)
        shutil.rmtree(scratch)
        return self.note(deed)

    def offer(self, file: Path) -> str | Path:
        """What a command is given for this file."""
        return file

    def fail(self, random: Random) -> None:
        raise NotImplementedError

    def contents(self) -> list[bytes]:
        raise NotImplementedError


class Disk(Site):
    """A loop device, which loses all that was not synced. See ../power.py."""

    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__(program, folder)
        self.image, self.mount = folder / "disk.img", folder / "disk"
        self.url = str(self.mount / "cohort")
        self.mount.mkdir()
        power.make_image(self.image)
        self.switch_on()

    def switch_on(self) -> None:
        power.run("mount", "-o", "loop,commit=3600", self.image, self.mount)

    def fail(self, random: Random) -> None:
        with self.starting:
            start = self.now()
            for process in self.running:
                if process.poll() is None:
                    power.stop(process.pid)
            (self.mount / "unsynced").write_text("this must be lost")
            power.keep_what_was_synced(self.image)
            for process in self.running:
                process.kill()
                process.wait()
            power.run("umount", "--lazy", self.mount)
            self.switch_on()
            if not (self.mount / "unsynced").exists() or not (self.mount / "unsynced").read_bytes():
                self.note(Deed("fault", start, self.now()))

    def contents(self) -> list[bytes]:
        return [file.read_bytes() for file in Path(self.url).rglob("*") if file.is_file()]


class Store(Site):
    """An S3 server, which also has the read files. Commands reach it through a relay that breaks their connections."""

    url = f"{bucket.ROOT}/cohort"

    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__(program, folder)
        power.run("ip", "link", "set", "lo", "up")
        bucket.configure()
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{RELAY_PORT}"
        server = bucket.prepare(folder / "s3", SERVER_PORT, Random().randrange(2000))
        with open(folder / "s3" / "log", "w") as log:
            subprocess.Popen([bucket.WEED, *server], cwd=folder / "s3", stdout=log, stderr=log)
        power.wait_for(lambda: self.request("", "-X", "PUT").returncode == 0, "the S3 server has started")
        # So many more pieces of data are relayed before a connection breaks.
        self.fuse: int | None = None
        threading.Thread(target=self.accept, args=[socket.create_server(("127.0.0.1", RELAY_PORT))], daemon=True).start()

    def request(self, path: str, *options: str | Path) -> subprocess.CompletedProcess:
        url = f"http://127.0.0.1:{SERVER_PORT}/lab{path}"
        return subprocess.run(["curl", "-sf", *bucket.SIGNATURE, url, *options], capture_output=True)

    def accept(self, listener: socket.socket) -> None:
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", SERVER_PORT))
            for pair in ends, ends[::-1]:
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.relay, args=pair, daemon=True).start()

    def relay(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while piece := source.recv(1 << 16):
                if (fuse := self.fuse) is not None:
                    self.fuse = fuse - 1 if fuse else None
                    if not fuse:
                        self.note(Deed("fault", self.now(), self.now()))
                        break
                sink.sendall(piece)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def offer(self, file: Path) -> str:
        self.request(f"/reads/{file.name}", "-T", file).check_returncode()
        file.unlink()
        return f"{bucket.ROOT}/reads/{file.name}"

    def fail(self, random: Random) -> None:
        for _ in range(10):
            self.fuse = random.randrange(20)
            time.sleep(0.2)

    def contents(self) -> list[bytes]:
        listing = self.request("?list-type=2&prefix=cohort").stdout.decode()
        keys = [part.partition("</Key>")[0] for part in listing.split("<Key>")[1:]]
        assert keys and "<IsTruncated>true" not in listing, listing
        return [self.request(f"/{key}").stdout for key in keys]


def read_output(deed: Deed, output: Path) -> None:
    deed.tables = {}
    for name in ["sites", "new-samples"] if deed.verb == "update" else ["variants"]:
        table = pileup.table_of_vcf(gzip.decompress((output / f"{name}.vcf.gz").read_bytes()).decode())
        deed.tables[name] = digest_of(table), table.decode().partition("\n")[0].split()
    if deed.verb == "update":
        deed.changes = dict(line.split("\t") for line in (output / "changes.tsv").read_text().splitlines()[2:])
