#!/usr/bin/env python3
"""Times `sluice fetch --format` against bcftools, which converts the delivered VCF with as many threads.

    target/python/bin/python scripts/time-formats.py SLUICE SAMPLES ROWS [OPTION...]

The samples are sequenced at 30× at that many sites, most of whose alleles are rare. The cluster has four workers of
two threads. Each line gives a format's bytes, and the seconds and the CPU seconds of three runs.
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

CELLS = r"[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%DP\t%ADF{0}\t%ADR{0}\t%ADF{1}\t%ADR{1}\n]"
COPY = r"set threads = 8; copy (from read_csv('/dev/stdin', delim = '\t', header = false)) to 'out/table' (format parquet, codec zstd)"
COMMANDS = {
    **{name: f"sluice fetch 1 --format {name} -o out" for name in ("vcf", "bcf", "parquet")},
    "bcftools, to BCF": "mkdir out; bcftools view --threads 8 -Ob -o out/x.bcf vcf/*.gz; bcftools index --threads 8 out/x.bcf",
    "bcftools and DuckDB, counts to Parquet": f"""mkdir out; bcftools query -f '{CELLS}' vcf/*.gz |
        {sys.executable} -c "import duckdb, sys; duckdb.sql(sys.argv[1])" "{COPY}" """,
}


def write_reads(samples: int, rows: int) -> None:
    """Each read spans all sites. Half of its bases are too poor to count, so that the depths vary."""
    rng = np.random.default_rng(1)
    Path("ref.fa").write_text(f">c\n{'A' * rows}\n")
    Path("sites.vcf").write_text("".join(f"c\t{at + 1}\t.\tA\tC\n" for at in range(rows)))
    frequencies = (2.0 * samples) ** -rng.random(rows)
    with subprocess.Popen(["samtools", "view", "-1", "-@2", "-o", "reads.bam"], stdin=subprocess.PIPE) as samtools:
        assert samtools.stdin
        samtools.stdin.writelines([b"@SQ\tSN:c\tLN:%d\n" % rows, *(b"@RG\tID:%d\tSM:sample-%06d\n" % (at, at) for at in range(samples))])
        for sample in range(samples):
            shape = rng.poisson(60), rows
            bases = np.where(rng.random(shape) < rng.binomial(2, frequencies) / 2 + 0.001, b"C", b"A")
            for letters, qualities in zip(bases, np.where(rng.random(shape) < 0.5, b"I", b"#"), strict=True):
                fields = sample, 16 * (rng.random() < 0.5), rows, letters.tobytes(), qualities.tobytes(), sample
                samtools.stdin.write(b"r%d\t%d\tc\t1\t60\t%dM\t*\t0\t0\t%s\t%s\tRG:Z:%d\n" % fields)


def cpu_s(pid: int) -> float:
    """That of a process and all of its descendants."""
    try:
        ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:15]))
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
    except OSError:
        return 0
    return ticks / os.sysconf("SC_CLK_TCK") + sum(cpu_s(int(child)) for child in children.split())


def all_cpu_s() -> float:
    nodes = json.loads(Path("cluster/sluice-cluster.json").read_text())["nodes"]
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) + sum(cpu_s(node["process"]["pid"]) for node in nodes)


def main(program: Path, options: str) -> None:
    def shell(script: str) -> None:
        script = f'sluice() {{ {program} "$@"; }}; export SLUICE_CLUSTER=cluster; {script}'
        subprocess.run(["bash", "-eo", "pipefail", "-c", script], check=True, stdout=subprocess.DEVNULL)

    shell("sluice cluster up --dir cluster --schedulers 1 --workers 4 --threads 2")
    try:
        shell(f"sluice run variants --reference ref.fa --sites sites.vcf --only-sites {options} -o vcf reads.bam")
        times, sizes = dict.fromkeys(COMMANDS, ""), {}
        for name, command in [*COMMANDS.items()] * 3:
            shell("rm -rf out")
            cpu_before, began = all_cpu_s(), time.monotonic()
            shell(command)
            times[name] += f"  {time.monotonic() - began:6.2f} ({all_cpu_s() - cpu_before:.2f})"
            if name == "bcf" and name not in sizes:
                shell("cmp <(bcftools view --no-version out/*.bcf) <(bcftools view --no-version vcf/*.gz)")
            sizes[name] = sum(path.stat().st_size for path in Path("out").rglob("*") if path.is_file())
        for name in COMMANDS:
            print(f"{name:40}{sizes[name]:14,}{times[name]}")
    finally:
        shell("sluice cluster down --dir cluster")


if __name__ == "__main__":
    sluice = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write_reads(int(sys.argv[2]), int(sys.argv[3]))
        main(sluice, " ".join(sys.argv[4:]))
