"""The jobs that clients run, each with its input and a right answer that Sluice had no part in."""

import gzip
import os
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Callable

from . import cohort as cohorts
from . import pileup

# The same files come again and again, and the faults must find them being mapped.
AFRESH = "--reuse=none"


@dataclass
class Workload:
    name: str
    job: list[str]
    files: list[Path]
    # What `read` must give for the job's output folder, or None if the input is bad.
    answer: bytes | None
    read: Callable[[Path], bytes]
    # A piece of the output. Its `job` is the options of `fetch` that ask for it.
    piece: "Workload | None" = None
    is_night: bool = False

    @property
    def fetching(self):
        """The options of a `Lab.call` that downloads this job's output."""
        return {"subject": self.name, "read": self.read}


def make(folder: Path, seed: int, scale: int) -> list[Workload]:
    random = Random(seed)
    cohort = cohorts.make(folder / "cohort", random, scale)
    counts = pileup.count(cohort)
    counting = list(variants(folder / "cohort", random, cohort, counts))
    rest = list(others(folder, random, scale))
    in_stages = [staged(workload, random) for workload in counting if workload.answer]
    return [*counting, *rest, *in_stages, *nights(random, cohort, counts)]


def nights(random, cohort, counts):
    """The cohort less a few samples. Only these jobs may reuse what others have left."""
    for number in range(10):
        absent = set().union(*random.sample(list(cohort.files.values()), 1 + number % 3))
        files = [file for file, samples in cohort.files.items() if not samples & absent]
        present = {sample: sites for sample, sites in counts.items() if sample not in absent}
        least = 2 if number % 5 == 4 else 3
        job = ["variants", "--reference", str(cohort.reference), f"--min-alt-reads={least}"]
        answer = pileup.table(cohort, present, pileup.called(present, min_reads=least))
        yield Workload(f"night {number}", job, files, answer, read_vcf, is_night=True)


def staged(workload, random):
    """The same job with a plan of two stages and several waves, which must change nothing."""
    plan = ["--stages", "2", "--waves", str(random.randint(2, 6))]
    return replace(workload, name=f"{workload.name} in stages", job=workload.job + plan)


def variants(folder, random, cohort, counts):
    pooled, default, files = pileup.pool(counts), pileup.called(counts), list(cohort.files)
    job = ["variants", "--reference", str(cohort.reference), AFRESH]

    # The list has alleles that would get a row anyway, sequencing errors, and some without a read.
    listed = set(random.sample(sorted(default), 20))
    listed.update(random.sample(sorted(pileup.called(counts, min_reads=1)), 100))
    for contig, bases in cohort.genome.items():
        for at in random.sample(range(len(bases)), 10):
            listed.add((contig, at + 1, bases[at], bases[at] + "TTAGGG"))
    sites = folder / "sites.vcf"
    header = "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n"
    rows = ("{}\t{}\t.\t{}\t{}\t.\t.\t.\n".format(*allele) for allele in sorted(listed))
    sites.write_text(header + "".join(rows))

    def workload(name, options, counts, alleles):
        answer = pileup.table(cohort, counts, alleles)
        contig = next(iter(cohort.genome))
        near = {allele for allele in alleles if allele[0] == contig and 200 <= allele[1] <= 3000}
        ask = ["--regions", f"{contig}:200-3000"]
        piece = Workload(f"{name}-piece", ask, [], pileup.table(cohort, counts, near), read_vcf)
        return Workload(name, job + options, files, answer, read_vcf, piece)

    # An eighth is exact in binary, so rounding cannot decide a row.
    eighth = ["--min-alt-fraction", "0.125"]
    yield workload("variants", [], counts, default)
    yield workload("fraction", eighth, counts, pileup.called(counts, min_fraction="0.125"))
    yield workload("dense", ["--min-alt-reads", "1"], counts, pileup.called(counts, min_reads=1))
    yield workload("sites", ["--sites", str(sites)], counts, default | listed)
    yield workload("only-sites", ["--sites", str(sites), "--only-sites"], counts, listed)
    yield workload("pooled", ["--pooled"], pooled, pileup.called(pooled))
    rows = pileup.called(pooled, min_fraction="0.125")
    yield workload("pooled-fraction", ["--pooled", *eighth], pooled, rows)

    truncated = folder / "truncated.bam"
    truncated.write_bytes(files[0].read_bytes()[:-1000])
    yield Workload(truncated.name, job, [*files[1:], truncated], None, read_vcf)


def others(folder, random, scale):
    def write(name, lines):
        (folder / name).write_text("".join(line + "\n" for line in lines))
        return [folder / name]

    def shell(script):
        command = ["bash", "-euo", "pipefail", "-c", script]
        return subprocess.check_output(command, cwd=folder, env=os.environ | {"LC_ALL": "C"})

    def letters(alphabet, count):
        return "".join(random.choices(alphabet, k=count))

    text = write("text", (letters("abcdef  ", 60) for _ in range(5000 * scale)))
    answer = shell(r"""tr ' ' '\n' <text | grep . | sort | uniq -c | awk '{print $2 "\t" $1}'""")
    yield Workload("wordcount", ["wordcount"], text, answer, read_parts)

    reads = write("reads.fasta", (">r\n" + letters("ACGT" * 20 + "N", 200) for _ in range(1000)))
    answer = shell("jellyfish count -C -m 7 -s 1M -o jf reads.fasta; jellyfish dump -ct jf | sort")
    yield Workload("kmers", ["kmers", "-k", "7"], reads, answer, read_parts)

    records = write("records", (random.randbytes(50).hex()[:99] for _ in range(6000 * scale)))
    yield Workload("sort", ["sort"], records, shell("sort records"), read_parts)

    # Each try of this mapper sends a line to another reducer. Mixing two tries doubles or loses it.
    mapper = r"""awk -v seed=$RANDOM 'BEGIN {srand(seed)} {print rand() "\t" $0}'"""
    job = ["stream", "--mapper", mapper]
    yield Workload("random-keys", job, text, shell("sort text"), read_values)


def read_vcf(folder):
    vcf = folder / "variants.vcf.gz"
    text = gzip.decompress(vcf.read_bytes()).decode()
    rows = [line for line in text.splitlines() if not line.startswith("#")]
    contigs = dict.fromkeys(row.split("\t", 1)[0] for row in rows)
    # Without rows, the index must list no contig.
    if subprocess.check_output(["tabix", vcf, *(contigs or ["--list-chroms"])], text=True).splitlines() != rows:
        raise ValueError("the index does not find the file's rows")
    return pileup.table_of_vcf(text)


def read_parts(folder):
    return b"".join(part.read_bytes() for part in sorted(folder.glob("part-*")))


def read_values(folder):
    return b"".join(sorted(line.split(b"\t")[1] for line in read_parts(folder).splitlines(True)))


def read_files(files):
    """A data set's content, from the files that were uploaded or those that came back."""
    files = sorted(files, key=lambda file: (file.name, file))
    return b"".join(file.name.encode() + b"\n" + file.read_bytes() for file in files)
