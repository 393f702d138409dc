"""The reads of which cohorts are made, and the right answer for any cohort, from samtools alone.

A *lane* is a third of one person's reads. Samtools counts each lane once, and a sample's counts are the sums of hers.
"""

import hashlib
import math
import subprocess
from collections import Counter
from collections.abc import Callable, Iterable
from fractions import Fraction
from functools import cache
from pathlib import Path
from random import Random
from typing import NamedTuple

from .. import cohort, pileup
from . import mates

LENGTHS = {"chr2": 6000, "chr10": 3000, "chrM": 600}
PEOPLE = 12
# A further contig that makes a version's sums large. Its reads show no allele, so it has no rows.
WIDE, WIDE_LENGTH, WIDE_READS = "wide", 4_000_000, 4000

Allele = tuple[str, int, str, str]
# The lanes of each sample.
Samples = dict[str, frozenset[str]]
# Gives the genotype of an allele in the sample of this name.
Call = Callable[[Allele, str], str]


class Options(NamedTuple):
    min_reads: int = 3
    min_fraction: str = "0"
    region: str | None = None
    genotypes: bool = False

    def words(self) -> list[str]:
        words = [f"--min-alt-reads={self.min_reads}", f"--min-alt-fraction={self.min_fraction}"]
        return words + [f"--regions={self.region}"] * bool(self.region) + ["--genotypes"] * self.genotypes


# With a fraction, a top-up lane can take a row away.
OPTIONS = {
    "usual": Options(),
    "fraction": Options(2, "0.25"),
    "region": Options(region="chr2:500-5000"),
    "genotypes": Options(genotypes=True),
}


def make_lanes(
    folder: Path, random: Random, has_mates: bool = False
) -> tuple[dict[str, str], dict[str, list[cohort.Read]]]:
    """Writes the reference, and a file of each lane for samtools. Returns the genome and each lane's reads."""
    (folder / "lanes").mkdir(parents=True)
    genome = {name: "".join(random.choices(cohort.BASES, k=length)) for name, length in LENGTHS.items()}
    (folder / "reference.fa").write_text("".join(f">{name}\n{bases}\n" for name, bases in genome.items()))
    subprocess.run(["samtools", "faidx", folder / "reference.fa"], check=True)
    common, lanes = cohort.draw_alleles(genome, random, 20), {}
    for person in range(PEOPLE):
        reads = cohort.draw_reads(genome, common | cohort.draw_alleles(genome, random, 15), 2000, random)
        lanes |= {f"lane-{person}-{third}": reads[third::3] for third in range(3)}
    for name, reads in lanes.items():
        if has_mates:
            lanes[name], reads = mates.pair_up(name, reads, random)
        ordered = cohort.in_order([(None, read) for read in reads], genome)
        cohort.write_bam(folder / "lanes" / f"{name}.bam", genome, ordered)
    return genome, lanes


def widen(folder: Path, genome: dict[str, str], random: Random) -> dict[str, str]:
    bases = "".join(random.choices(cohort.BASES, k=WIDE_LENGTH))
    with open(folder / "reference.fa", "a") as reference:
        reference.write(f">{WIDE}\n{bases}\n")
    subprocess.run(["samtools", "faidx", folder / "reference.fa"], check=True)
    return genome | {WIDE: bases}


def draw_wide_reads(bases: str, random: Random) -> list[cohort.Read]:
    """They reach nearly every window, and few positions."""
    starts = random.sample(range(len(bases) - cohort.READ_LENGTH), WIDE_READS)
    cigar, qualities = f"{cohort.READ_LENGTH}M", "I" * cohort.READ_LENGTH
    return [cohort.Read(WIDE, at + 1, 0, cigar, bases[at : at + cohort.READ_LENGTH], qualities) for at in starts]


def count_lanes(folder: Path) -> dict:
    files = {file.stem: file for file in (folder / "lanes").glob("*.bam")}
    return pileup.count(cohort.Cohort({}, folder / "reference.fa", {}, files))


def samples_of(files: dict[str, dict[str, str]], sheet: dict[str, str]) -> Samples:
    samples: Samples = {}
    for file, lanes in files.items():
        for sample, lane in lanes.items():
            name = sheet.get(file, sample)
            samples[name] = samples.get(name, frozenset()) | {lane}
    return samples


def files_of(files: dict[str, dict[str, str]], sheet: dict[str, str]) -> dict[str, set[tuple]]:
    """Each sample's files, and what is counted of them. She changes with those, also by the withdrawal of another."""
    found: dict[str, set[tuple]] = {}
    for file, lanes in files.items():
        for sample in lanes:
            found.setdefault(sheet.get(file, sample), set()).add((file, frozenset(lanes.items())))
    return found


def is_within(allele: Allele, region: str | None) -> bool:
    if not region:
        return True
    contig, first, last = region.replace("-", ":").split(":")
    return allele[0] == contig and int(first) <= allele[1] <= int(last)


def text_of(lines: Iterable[Iterable]) -> bytes:
    return "".join("\t".join(map(str, line)) + "\n" for line in lines).encode()


def digest_of(text: bytes) -> str:
    return hashlib.sha256(text).hexdigest()[:16]


class Truth:
    def __init__(self, counts: dict) -> None:
        """`counts` has what `pileup.count` gives, for each lane."""
        self.counts = counts
        self.alt_reads: dict[str, Counter] = {lane: Counter() for lane in counts}
        for lane, sites in counts.items():
            for site, counted in sites.items():
                for key, reads in counted.items():
                    if key != pileup.DEPTH and key[0] != pileup.REFERENCE:
                        self.alt_reads[lane][(*site, *key[0])] += reads
        self.cell, self.earned, self.depths = cache(self._cell), cache(self._earned), cache(self._depths)

    def _depths(self, lanes: frozenset[str]) -> Counter:
        depths: Counter = Counter()
        for lane in lanes:
            depths.update({site: counted[pileup.DEPTH] for site, counted in self.counts[lane].items()})
        return depths

    def _cell(self, lanes: frozenset[str], allele: Allele) -> tuple[int, ...]:
        """The depth, then the reference's and the allele's forward reads, then their reverse reads."""
        sites = [self.counts[lane].get(allele[:2], {}) for lane in lanes]
        keys = [(which, strand) for strand in ("forward", "reverse") for which in (pileup.REFERENCE, allele[2:])]
        return tuple(sum(site.get(key, 0) for site in sites) for key in [pileup.DEPTH, *keys])

    def _earned(self, lanes: frozenset[str], options: Options) -> set[Allele]:
        totals = sum((self.alt_reads[lane] for lane in lanes), Counter())
        return {
            allele
            for allele, reads in totals.items()
            if reads >= options.min_reads
            and reads >= Fraction(options.min_fraction) * self.cell(lanes, allele)[0]
            and is_within(allele, options.region)
        }

    def digest(
        self, samples: Samples, options: Options, columns: list[str] | None = None, region: str | None = None
    ) -> str:
        """Of these samples' table, or of a piece of it, in the form of `pileup.table_of_vcf`."""
        columns = sorted(samples) if columns is None else columns
        rows = {allele for allele in self.rows(samples, options) if is_within(allele, region)}

        def call(allele: Allele, name: str) -> str:
            return genotype(allele, self.cell(samples[name], allele))

        return digest_of(self.table(samples, rows, columns, call if options.genotypes else None))

    def rows(self, samples: Samples, options: Options) -> set[Allele]:
        return set().union(*(self.earned(lanes, options) for lanes in samples.values()))

    @staticmethod
    def in_order(alleles: set[Allele]) -> list[Allele]:
        return sorted(alleles, key=lambda allele: (list(LENGTHS).index(allele[0]), allele[1:]))

    @staticmethod
    def frequencies(call: Call, allele: Allele, names: list[str]) -> dict[str, str]:
        """AF is given as the count that it stands for."""
        calls = "".join(call(allele, name) for name in names)
        alt, total = calls.count("1"), calls.count("0") + calls.count("1")
        return {"AC": str(alt), "AN": str(total), "AF": str(alt) if total else "."} if names else {}

    def table(
        self, samples: Samples, rows: set[Allele], columns: list[str], call: Call | None, among: list[str] | None = None
    ) -> bytes:
        """With genotypes if there is a `call`, and with the frequencies `among` these samples if there are any."""
        lines = [columns]
        for allele in self.in_order(rows):
            cells = {name: self.cell(lanes, allele) for name, lanes in samples.items()}
            sums = fields(*map(sum, zip(*cells.values(), strict=True)))
            sums["NS"] = str(sum(cell[0] > 0 for cell in cells.values()))
            sums |= self.frequencies(call, allele, among or []) if call else {}
            info = sorted(f"{key}={value}" for key, value in sums.items())
            shown = [fields(*cells[name]) for name in columns]
            if call:
                shown = [{"GT": call(allele, name)} | fields(*cells[name]) for name in columns]
            texts = [":".join(cell.values()) for cell in shown]
            lines.append([*map(str, allele), *info, *map(":".join, shown[:1]), *texts])
        return text_of(lines)


@cache
def genotype(allele: Allele, cell: tuple[int, ...]) -> str:
    found = likelihoods(allele, cell)
    return max(found, key=found.__getitem__) if cell[0] else "./."


@cache
def quality(allele: Allele, cell: tuple[int, ...]) -> int:
    """GQ."""
    _, second, best = sorted(likelihoods(allele, cell).values())
    return min(99, round(10 * (best - second) / math.log(10)))


def likelihoods(allele: Allele, cell: tuple[int, ...]) -> dict[str, float]:
    """Their natural logarithms, by the model in docs/reference/counting.md."""
    depth, reads, growth = cell[0], cell[2] + cell[4], len(allele[3]) - len(allele[2])
    loss = min(0.8, 0.04 + max(0.04 * growth, -0.015 * growth)) if growth else 0.01
    errors = 0.1 if growth else 0.3
    models = {"0/0": (errors, 100 * errors), "0/1": (6 / loss, 6 / loss + 12), "1/1": (3 / loss, 3)}

    def log_beta(alpha: float, beta: float) -> float:
        return math.lgamma(alpha) + math.lgamma(beta) - math.lgamma(alpha + beta)

    def likelihood(call: str) -> float:
        alpha, beta = models[call]
        return log_beta(alpha + reads, beta + depth - reads) - log_beta(alpha, beta)

    return {call: likelihood(call) for call in models}


def fields(depth: int, ref_forward: int, alt_forward: int, ref_reverse: int, alt_reverse: int) -> dict[str, str]:
    return {
        "DP": str(depth),
        "AD": f"{ref_forward + ref_reverse},{alt_forward + alt_reverse}",
        "ADF": f"{ref_forward},{alt_forward}",
        "ADR": f"{ref_reverse},{alt_reverse}",
    }
