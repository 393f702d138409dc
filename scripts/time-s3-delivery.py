#!/usr/bin/env python3
"""Times `sluice fetch` to an S3 store on loopback that is made to seem remote.

    [CONNECTION_MB_S=50] scripts/time-s3-delivery.py PARTS PROGRAM...

Each program counts some random reads, which give a large VCF, on a cluster of its own and in so many
parts, and they then deliver in turns. Every request waits for a round trip, and a connection has a
limited rate. Each delivery is compared with one to a folder, and prints one line of JSON.
"""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from checker import gateway

ROUND_TRIP_S = 0.03
CONNECTION_BYTES_PER_S = 1e6 * float(os.environ.get("CONNECTION_MB_S", "50"))
WORKERS = 8
ROUNDS = 3
SAMPLES = 12
BASES = 3_000_000


@dataclass
class Traffic:
    """What has passed to and from the store."""

    requests: list[tuple[float, bytes]] = field(default_factory=list)
    lengths: list[int] = field(default_factory=list)


def pump(source: socket.socket, sink: socket.socket, traffic: Traffic) -> None:
    due = 0.0
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            due = max(due, time.monotonic() - 0.005) + len(data) / CONNECTION_BYTES_PER_S
            line = data[:2000].partition(b"\r\n")[0]
            if line.endswith(b" HTTP/1.1"):
                traffic.requests.append((time.monotonic(), line))
                due = time.monotonic() + ROUND_TRIP_S
            traffic.lengths.append(len(data))
            time.sleep(max(0.0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, port: int, traffic: Traffic) -> None:
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=(*ends, traffic), daemon=True).start()


def run(*words: str | Path) -> None:
    done = subprocess.run(words, capture_output=True, text=True, timeout=1200, check=False)
    if done.returncode != 0 or "this machine" in done.stderr:
        sys.exit(f"{words[:4]}: {done.stderr}")


def write_cohort(folder: Path) -> None:
    def bases() -> str:
        return random.randbytes(BASES).translate(b"ACGT" * 64).decode()

    (folder / "reference.fa").write_text(f">c\n{bases()}\n")
    for sample in range(SAMPLES):
        genome = bases()
        reads = (f"r\t0\tc\t{at + 1}\t60\t100M\t*\t0\t0\t{genome[at : at + 100]}\t*\n" for at in range(0, BASES, 100))
        (folder / f"{sample}.sam").write_text(f"@SQ\tSN:c\tLN:{BASES}\n" + "".join(reads))


@contextlib.contextmanager
def counted(program: str, folder: Path, cohort: Path, parts: str) -> Iterator[Path]:
    """A cluster in `folder` whose first job has counted the cohort, and has delivered it to `folder.out`."""
    run(program, "cluster", "up", "--dir", folder, f"--workers={WORKERS}", "--threads=2", "--schedulers=1")
    try:
        job = ["variants", f"--reference={cohort}/reference.fa", "--min-alt-reads=1", "--stages=1", f"--reducers={parts}"]
        run(program, f"--cluster={folder}", "run", *job, "-o", f"{folder}.out", *sorted(cohort.glob("*.sam")))
        yield folder
    finally:
        run(program, "cluster", "down", "--dir", folder)


def deliver(program: str, cluster: Path, prefix: str, traffic: Traffic) -> dict[str, float]:
    traffic.requests.clear()
    traffic.lengths.clear()
    began = time.monotonic()
    run(program, f"--cluster={cluster}", "fetch", "1", "-o", f"s3://lab/{prefix}")
    ended = time.monotonic()
    # The upload of the VCF is announced when it is rendered, and that of its index when it is written.
    rendered, written = [at for at, line in traffic.requests if line.startswith(b"PUT") and b"/beginning-" in line][:2]
    vcf_bytes = Path(f"{cluster}.out/variants.vcf.gz").stat().st_size
    return {
        "vcf_bytes": vcf_bytes,
        "rendering_s": round(rendered - began, 2),
        "uploading_s": round(written - rendered, 2),
        "publishing_s": round(ended - written, 2),
        "requests": len(traffic.requests),
        "moved_over_vcf": round(sum(traffic.lengths) / vcf_bytes, 2),
    }


def main(parts: str, *programs: str) -> None:
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        store = stack.enter_context(gateway.store(scratch / "s3", None))
        listener, traffic = socket.create_server(("127.0.0.1", 0), backlog=1024), Traffic()
        threading.Thread(target=relay, args=(listener, store.port, traffic), daemon=True).start()
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        write_cohort(scratch)
        clusters = [
            stack.enter_context(counted(program, scratch / str(number), scratch, parts))
            for number, program in enumerate(programs)
        ]
        for turn, (program, cluster) in enumerate([*zip(programs, clusters, strict=True)] * ROUNDS):
            figures = deliver(program, cluster, f"out-{turn}", traffic)
            vcf = store.ask("GET", f"/lab/out-{turn}/variants.vcf.gz")[2]
            is_right = vcf == Path(f"{cluster}.out/variants.vcf.gz").read_bytes()
            print(json.dumps({"program": program, "correct": is_right, **figures}), flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
