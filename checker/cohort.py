"""Makes a small cohort of BAM files that are laid out as awkwardly as the documents allow.

An engine may guess that files are sorted, that a sample is in one file, or that reads are spread
evenly. Each guess is wrong for some file here, and none may change a count.
"""

import subprocess
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import NamedTuple

BASES = "ACGT"
READ_LENGTH = 100
DEPTH = 12
HOT_DEPTH = 150
SAMPLES = 15
# As Phred scores these are 40, 30, 13 and 12. The last is just too low to count by default.
QUALITIES = "I" * 12 + "?" * 4 + ".-"
# Forward and reverse reads, then supplementary ones, which count, and two kinds that do not.
FLAGS = [0, 16] * 12 + [0x800, 0x400, 0x100]


class Read(NamedTuple):
    contig: str
    position: int
    flag: int
    cigar: str
    bases: str
    qualities: str
    # Only a read with a mate has these: their name, and its RNEXT, PNEXT and TLEN.
    name: str = ""
    mate: str = "*\t0\t0"


@dataclass
class Cohort:
    genome: dict[str, str]
    reference: Path
    # Each file, and the samples in it.
    files: dict[Path, set[str]]
    # The same reads again, as one sorted file for each sample. Only samtools reads these.
    by_sample: dict[str, Path]


def make(folder: Path, random: Random, scale: int) -> Cohort:
    (folder / "by-sample").mkdir(parents=True)
    # The contigs are not in alphabetical order, because rows must follow the reference's order.
    lengths = {"chr2": 6000 * scale, "chr10": 3000 * scale, "chrM": 600}
    genome = {name: "".join(random.choices(BASES, k=length)) for name, length in lengths.items()}
    reference = folder / "reference.fa"
    reference.write_text("".join(f">{name}\n{bases}\n" for name, bases in genome.items()))
    subprocess.run(["samtools", "faidx", reference], check=True)

    common = draw_alleles(genome, random, 20 * scale)
    hot_site = random.randrange(1000, lengths["chr2"] - 1000)
    common["chr2", hot_site + READ_LENGTH // 2] = ("I", "GA", 0.1)
    samples = {}
    for number in range(SAMPLES):
        alleles = common | draw_alleles(genome, random, 10 * scale)
        samples[f"s{number}"] = draw_reads(genome, alleles, hot_site, random)

    by_sample = {name: folder / "by-sample" / f"{name}.bam" for name in samples}
    for name, reads in samples.items():
        write_bam(by_sample[name], genome, in_order([(None, read) for read in reads], genome))
    return Cohort(genome, reference, write_files(folder, genome, samples, random), by_sample)


def draw_alleles(genome, random, count):
    """Maps a site to its operation, its bases and the share of the reads that show it.

    With a share of a quarter an allele is near the threshold of three reads, so whether it gets a
    row depends on adding up the sample's lanes and splits.
    """
    alleles = {}
    for contig in random.choices(list(genome), map(len, genome.values()), k=count):
        operation = random.choice("XXXXIDN")
        bases = "".join(random.choices(BASES, k=1 if operation == "X" else random.randint(1, 12)))
        share = random.choice([0.15, 0.25, 0.25, 0.5, 1])
        alleles[contig, random.randrange(len(genome[contig]))] = (operation, bases, share)
    return alleles


def draw_reads(genome, alleles, hot_site, random):
    starts = [("chr2", hot_site + random.randrange(20)) for _ in range(HOT_DEPTH)]
    for contig, bases in genome.items():
        # Some samples have no reads at all on the shortest contig.
        if contig != "chrM" or random.random() < 0.7:
            count = len(bases) * DEPTH // READ_LENGTH
            starts += [(contig, random.randrange(len(bases) - 20)) for _ in range(count)]
    return [draw_read(genome[contig], contig, start, alleles, random) for contig, start in starts]


def draw_read(sequence, contig, start, alleles, random):
    bases, cigar, position, matched = "", "", start, 0
    while len(bases) < READ_LENGTH and position < len(sequence):
        operation, allele, share = alleles.get((contig, position), ("M", "", 0))
        if random.random() >= share:
            operation = "M"
        base = allele if operation == "X" else sequence[position]
        bases += base if random.random() > 0.004 else random.choice(BASES + "N")
        position, matched = position + 1, matched + 1
        room = min(READ_LENGTH - len(bases), len(sequence) - position)
        if operation in "IDN" and room > len(allele):
            cigar, matched = f"{cigar}{matched}M{len(allele)}{operation}", 0
            if operation == "I":
                bases += allele
            else:
                position += len(allele)
    qualities = "".join(random.choices(QUALITIES, k=len(bases)))
    return Read(contig, start + 1, random.choice(FLAGS), f"{cigar}{matched}M", bases, qualities)


def write_files(folder, genome, samples, random):
    files = {}

    def write(name, reads, contigs=genome, order="coordinate"):
        files[folder / f"{name}.bam"] = {sample or name for sample, _ in reads}
        write_bam(folder / f"{name}.bam", contigs, reads, order)

    def take():
        name, reads = unwritten.pop()
        return name, [(name, read) for read in random.sample(reads, len(reads))]

    unwritten = random.sample(list(samples.items()), len(samples))
    write("unsorted", take()[1], order="unsorted")
    write("claims-to-be-sorted", take()[1])
    # This lie shows only in the file's last records, when the ranges they fall in seem finished.
    _, reads = take()
    write("sorted-but-for-its-end", in_order(reads[150:], genome) + reads[:150])
    backwards = dict(reversed(genome.items()))
    write("other-contig-order", in_order(take()[1], backwards), contigs=backwards)
    write("two-samples", in_order(take()[1] + take()[1], genome))
    # Without read groups, the sample is named after the file.
    name, reads = take()
    write(name, in_order([(None, read) for _, read in reads], genome))
    while unwritten:
        name, reads = take()
        lanes = 1 + len(unwritten) % 4
        for lane in range(lanes):
            write(f"{name}-lane{lane}", in_order(reads[lane::lanes], genome))
    return files


def in_order(reads, contigs):
    rank = {contig: number for number, contig in enumerate(contigs)}
    return sorted(reads, key=lambda entry: (rank[entry[1].contig], entry[1].position))


def write_bam(path, contigs, reads, order="coordinate", tags=str):
    """Writes pairs of a sample and a read. The header states `order`, whether or not it is true."""
    lines = [f"@HD\tVN:1.6\tSO:{order}"]
    lines += [f"@SQ\tSN:{name}\tLN:{len(bases)}" for name, bases in contigs.items()]
    lines += [f"@RG\tID:g{name}\tSM:{name}" for name in sorted({name for name, _ in reads if name})]
    for number, (sample, read) in enumerate(reads):
        place = f"{read.contig}\t{read.position}\t60\t{read.cigar}\t{read.mate}"
        group = f"\tRG:Z:g{sample}" if sample else ""
        name = read.name or f"r{number}"
        lines.append(f"{name}\t{read.flag}\t{place}\t{read.bases}\t{read.qualities}{group}{tags()}")
    command = ["samtools", "view", "--no-PG", "-b", "-o", path]
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)
