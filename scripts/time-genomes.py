#!/usr/bin/env python3
"""Times builds of `sluice`, samtools and mosdepth on the kinds of file of `sluice-lab bench genomes`.

    scripts/time-genomes.py make FOLDER target/release/sluice-lab [BASES]
    scripts/time-genomes.py sluice FOLDER target/release/sluice
    scripts/time-genomes.py peers FOLDER

The input is made once, so that two builds can take turns on it. The kinds run side by side, each on a core of its own,
and each build must give the rows that the first gave. At the full 3.2 Gb it needs 16 cores and 25 GB of disk.
"""

import gzip
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

THREADS = 16
V3_0 = "cram,version=3.0"
V3_1 = "cram,version=3.1"
# The assay, the platform, and by how much the genome is smaller than the others'.
READS = {
    "four": ("chromosome", "novaseq", 1),
    "eight": ("chromosome", "binned", 1),
    "exome": ("exome", "novaseq", 1),
    "large": ("quarter-genome", "novaseq", 3),
}
# The reads of each kind of file, and its format.
KINDS = {
    "four_levels_3_0": ("four", V3_0),
    "four_levels_3_1": ("four", V3_1),
    "bam": ("four", "bam"),
    "eight_levels_3_0": ("eight", V3_0),
    "eight_levels_3_1": ("eight", V3_1),
    "exome": ("exome", V3_0),
    "large": ("large", V3_0),
}
CORES = sorted(os.sched_getaffinity(0))


class Cost(NamedTuple):
    cpu_s: float
    wall_s: float
    peak_mb: float


def measure(cores: list[int], *words: str | Path) -> Cost:
    began = time.monotonic()
    with tempfile.TemporaryFile() as errors:
        command = ["taskset", "-c", ",".join(map(str, cores)), *words]
        child = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=errors)
        _, status, usage = os.wait4(child.pid, 0)
        if status != 0:
            errors.seek(0)
            sys.exit(f"{words[0]} failed: {errors.read().decode()}")
    return Cost(usage.ru_utime + usage.ru_stime, time.monotonic() - began, usage.ru_maxrss * 1024 / 1e6)


def paths(folder: Path, kind: str) -> tuple[Path, Path]:
    """A kind's reference and its file."""
    reads, form = KINDS[kind]
    return folder / f"reference-{READS[reads][2]}.fa", folder / f"{kind}.{form.split(',')[0]}"


def side_by_side(work: Callable[[str, list[int]], Cost]) -> dict[str, Cost]:
    # Neighbouring numbers may be threads of one core.
    cores = [[core] for core in CORES[::2]]
    if len(cores) < len(KINDS):
        sys.exit(f"this needs {2 * len(KINDS)} cores")
    with ThreadPoolExecutor(len(KINDS)) as pool:
        return dict(zip(KINDS, pool.map(work, KINDS, cores), strict=True))


def make(folder: Path, lab: str, bases: str = "3200000000") -> None:
    def write(kind: str) -> None:
        reads, form = KINDS[kind]
        _, file = paths(folder, kind)
        made = ["-T", folder / reads / "reference.fa", folder / reads / "S00001.bam"]
        measure(CORES, "samtools", "view", "-@8", "-O", form, "-o", file, *map(str, made))
        measure(CORES, "samtools", "index", "-@8", file)
        print(f"{kind}: {file.stat().st_size / 1e6:.0f} MB", flush=True)

    for reads, (assay, platform, divisor) in READS.items():
        shape = ["--human", assay, "--platform", platform, "--genome-size", str(int(bases) // divisor)]
        measure(CORES, lab, "cohort", "-o", folder / reads, "--samples", "1", *shape)
    with ThreadPoolExecutor(len(KINDS)) as pool:
        list(pool.map(write, KINDS))
    for reads, (_, _, divisor) in READS.items():
        # References of one size are equal.
        for suffix in ["fa", "fa.fai"]:
            (folder / reads / f"reference.{suffix}").replace(folder / f"reference-{divisor}.{suffix}")
        shutil.rmtree(folder / reads)


def sluice(folder: Path, program: str) -> None:
    cache = folder / f"cache-{Path(program).stat().st_ino}"
    os.environ["SLUICE_CACHE"] = str(cache)

    def count(kind: str, cores: list[int]) -> Cost:
        reference, file = paths(folder, kind)
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            output = Path(scratch) / "counts"
            cost = measure(cores, program, "run", "variants", "--reference", reference, "-o", output, file)
            rows = hashlib.md5()
            with gzip.open(output / "variants.vcf.gz") as lines:
                for line in lines:
                    rows.update(b"" if line.startswith(b"##") else line)
        first = folder / f"{kind}.rows"
        if not first.exists():
            first.write_text(rows.hexdigest())
        if first.read_text() != rows.hexdigest():
            sys.exit(f"{program} gives other rows for {kind}")
        return cost

    if not cache.exists():
        # A build's first jobs pack the references.
        count("exome", CORES)
        count("large", CORES)
    alone = side_by_side(count)
    several = count("large", CORES[:THREADS])
    for kind, cost in alone.items():
        print(f"{kind}: {cost.cpu_s:.2f} CPU s, {cost.peak_mb:.0f} MB")
    speedup = alone["large"].wall_s / several.wall_s
    print(f"{THREADS} threads on large: {speedup:.1f} times as fast, {several.peak_mb / THREADS:.0f} MB each")


def peers(folder: Path) -> None:
    def decode(kind: str, cores: list[int]) -> Cost:
        reference, file = paths(folder, kind)
        # It decodes every read, and writes none.
        return measure(cores, "samtools", "view", "-q255", "--input-fmt-option=decode_md=0", "-T", reference, file)

    def depth(kind: str, cores: list[int]) -> Cost:
        reference, file = paths(folder, kind)
        return measure(cores, "mosdepth", "--no-per-base", "--fasta", reference, folder / f"{kind}.depth", file)

    decoded = side_by_side(decode)
    for kind, cost in side_by_side(depth).items():
        print(f"{kind}: samtools {decoded[kind].cpu_s:.2f} CPU s, mosdepth {cost.cpu_s:.2f} CPU s")


if __name__ == "__main__":
    steps: dict[str, Callable[..., None]] = {"make": make, "sluice": sluice, "peers": peers}
    if len(sys.argv) < 3 or sys.argv[1] not in steps:
        sys.exit(__doc__)
    FOLDER = Path(sys.argv[2]).absolute()
    FOLDER.mkdir(parents=True, exist_ok=True)
    # This keeps samtools off the network.
    os.environ["REF_PATH"] = str(FOLDER / "none")
    steps[sys.argv[1]](FOLDER, *sys.argv[3:])
