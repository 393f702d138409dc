"""Runs the main job as an analyst would, with an installed client and program, and checks its answer.

    python count.py PROGRAM       in the folder that scene.sh has prepared
"""

import gzip
import subprocess
import sys
from pathlib import Path

import sluice


def rows(vcf: str) -> list[bytes]:
    with gzip.open(vcf) as lines:
        return [line for line in lines if not line.startswith(b"#")]


def count(cluster: sluice.Cluster) -> None:
    cluster.put("cohort", sorted(Path("cohort").glob("*.bam")))
    for output_format in "vcf", "parquet":
        job = cluster.submit("variants", "data:cohort", reference="cohort/reference.fa", format=output_format)
        job.wait()
        job.fetch(output_format)
    counted = rows("vcf/variants.vcf.gz")
    assert counted == rows("expected/variants.vcf.gz") and len(counted) > 100
    alleles = job.to_arrow().group_by(["chrom", "pos", "alt"]).aggregate([])
    assert alleles.num_rows == len(counted)


program = sys.argv[1]
subprocess.run([program, "cluster", "up", "--dir", "cluster", "--threads", "1"], check=True)
try:
    count(sluice.Cluster("cluster"))
finally:
    subprocess.run([program, "cluster", "down", "--dir", "cluster"], check=True)
