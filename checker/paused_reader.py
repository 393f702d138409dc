"""Pauses a worker in a read from S3 behind the switch, six times. The only slot must never be exceeded.

    python3 -m checker.paused_reader FOLDER [--programs DIR]

No time is judged. See journal/bugs/storage-reads-outlive-their-slot.md.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .lab import Lab

STORAGE, ADDRESS, PORT = "client-6", "10.3.0.7", 9000
LINE = b"a line of text, again and again\n"
OBJECT_BYTES = 4_000_000 * len(LINE)
PAUSES = 6


class Storage(BaseHTTPRequestHandler):
    """As much of S3 as it takes to read one object."""

    def do_HEAD(self):
        asked = re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        first, last = map(int, asked.groups()) if asked else (0, OBJECT_BYTES)
        body = memoryview(self.server.content)[first : last + 1]
        self.send_response(206 if asked else 200)
        if asked:
            self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{OBJECT_BYTES}")
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
        self.end_headers()
        return body

    def do_GET(self):
        self.wfile.write(self.do_HEAD())


def serve():
    server = ThreadingHTTPServer((ADDRESS, PORT), Storage)
    server.content = LINE * (OBJECT_BYTES // len(LINE))
    server.serve_forever()


def sockets(lab, options):
    return lab.command("exec", "--node", STORAGE, "--", "ss", options).stdout


def meter(lab, *options):
    return json.loads(lab.command("meter", "--json", *options).stdout)


def reader(lab):
    """Waits for a read, and names the worker that has most left to come. The server closes a
    connection as soon as its kernel has the last byte, so that may be long before the read ends."""
    pattern, reads = r"^(?:ESTAB|FIN-WAIT-1) +\d+ +([1-9]\d*) .* 10\.2\.0\.(\d+):", []
    lab.wait_until(lambda: reads.extend(re.findall(pattern, sockets(lab, "-tn"), re.M)) or reads)
    assert reads, "no worker reads"
    _, host = max(reads, key=lambda read: int(read[0]))
    return lab.workers[int(host) - 1]


def pause_readers(lab):
    assert lab.wait_until(lambda: f":{PORT}" in sockets(lab, "-tln")), "the storage did not start"
    assert lab.insist("submit", "wordcount", "s3://lab/text").status == 0
    time.sleep(8)
    assert lab.wait_until(lambda: meter(lab)["payload_bytes"] > 2_000_000), "nothing is read"
    for pauses in range(PAUSES + 1):
        if pauses > 0:
            worker = reader(lab)
            lab.command("fault", "pause", worker)
            time.sleep(4)
            lab.command("fault", "resume", worker)
            time.sleep(5)
        peak = meter(lab)["peak_transfers"]
        assert peak == 1, f"the meter's peak is {peak} with 1 slot, after {pauses} pauses"
    print(f"The meter's peak stayed at 1 through {PAUSES} pauses of a reader of S3.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python3 -m checker.paused_reader")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    options = parser.parse_args()
    os.environ.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret")
    os.environ.update(AWS_REGION="us-east-1", AWS_ENDPOINT_URL=f"http://{ADDRESS}:{PORT}")
    options.folder.mkdir(parents=True)
    lab = Lab(options.programs.resolve(), options.folder.resolve(), workers=3, schedulers=3)
    shape = ["--workers=3", "--slots=1", "--port-rate=8Mbit", f"--data-ports=7401,{PORT}"]
    flags = ["--worker-flag=--storage-behind-switch", "--worker-flag=--root=s3://lab"]
    lab.command("up", *shape, *flags, "--keep-files")
    try:
        # It ends with the lab.
        on_its_node = [lab.program, "exec", "--dir", lab.folder / "lab", "--node", STORAGE, "--"]
        script = [sys.executable, "-c", "from checker.paused_reader import serve; serve()"]
        subprocess.Popen(on_its_node + script, stderr=subprocess.DEVNULL)
        pause_readers(lab)
    finally:
        lab.command("down")
