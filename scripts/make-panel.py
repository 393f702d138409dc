#!/usr/bin/env python3
"""Writes a random genome, a panel of known variants and a few reads, to time `--sites` with.

    target/python/bin/python scripts/make-panel.py FOLDER SITES

The genome has a hundred bases for each site, on 24 contigs. One site in ten is an insertion, and the IDs are random.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np

CONTIGS = [f"chr{number}" for number in range(1, 25)]
OTHER = dict(zip("ACGT", ["CGT", "GTA", "TAC", "ACG"], strict=True))


def write(folder: Path, sites: int) -> None:
    rng, length = np.random.default_rng(1), 100 * sites
    with open(folder / "ref.fa", "w") as fasta, open(folder / "panel.vcf", "w") as vcf, open(folder / "a.sam", "w") as sam:
        vcf.write("##fileformat=VCFv4.2\n")
        vcf.writelines(f"##contig=<ID={name},length={length}>\n" for name in CONTIGS)
        vcf.write("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n")
        sam.writelines(f"@SQ\tSN:{name}\tLN:{length}\n" for name in CONTIGS)
        for name in CONTIGS:
            bases = rng.bytes(length).translate(b"ACGT" * 64).decode()
            fasta.write(f">{name}\n{bases}\n")
            places = np.sort(rng.choice(length, sites, replace=False)).tolist()
            for at, number in zip(places, rng.integers(10**9, size=sites).tolist(), strict=True):
                allele = bases[at] * (number % 10 == 0) + OTHER[bases[at]][number % 3]
                vcf.write(f"{name}\t{at + 1}\trs{number}\t{bases[at]}\t{allele}\t.\t.\t.\n")
            for at in range(0, length - 150, 10_000):
                sam.write(f"r{at}\t0\t{name}\t{at + 1}\t60\t150M\t*\t0\t0\t{bases[at : at + 150]}\t*\n")
    subprocess.run("bgzip -@4 panel.vcf && bcftools view --threads 4 -Ob -o panel.bcf panel.vcf.gz", shell=True, cwd=folder, check=True)


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir()
    write(Path(sys.argv[1]), int(sys.argv[2]) // len(CONTIGS))
