"""Look-ups: what an analyst asks of an output, how its answer is read, and what samtools' counts say that it is."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from .. import cohort, pileup
from . import filters
from .repeats import Caller
from .truth import LENGTHS, WIDE, Allele, Call, Options, Samples, Truth, is_within, text_of

THRESHOLDS = (1, 4, 30)
CARRIERS = "CHROM POS REF ALT SAMPLE DEPTH REF_FORWARD REF_REVERSE ALT_FORWARD ALT_REVERSE".split()
# The columns of Parquet that hold a cell, in the order of `Truth.cell`.
COUNTS = "depth ref_forward alt_forward ref_reverse alt_reverse".split()
PYTHON_WITH_DUCKDB = Path(__file__).resolve().parents[2] / "target/python/bin/python"
PRINT_PARQUET = """
import duckdb, json, sys
table = duckdb.connect(config={"threads": 1}).read_parquet(sys.argv[1:])
print(json.dumps([table.columns, *table.fetchall()]))
"""


class Question(NamedTuple):
    # `variants`, `sites`, `carriers` or `coverage`, which is also the name of the answer's file.
    kind: str
    format: str = "tsv"
    region: str | None = None
    samples: list[str] | None = None
    excluded: list[str] | None = None
    # As CHROM:POS:REF:ALT, and those of them that can have no count: their REF is wrong, or they are not shifted left.
    alleles: list[str] | None = None
    unfit: list[str] | None = None
    new_since: int | None = None
    frequencies: bool = False
    # The other ways to write those alleles, by the reference.
    spellings: list[str] | None = None
    bounds: filters.Bounds | None = None

    def words(self) -> list[str]:
        lists = {"samples": self.samples, "exclude-samples": self.excluded, "alleles": self.alleles}
        values = {"format": self.format, "regions": self.region, "new-since": self.new_since} | (self.bounds or {})
        values |= {flag: ",".join(names or []) for flag, names in lists.items()}
        kind = {"variants": [], "sites": ["--no-samples"]}.get(self.kind, [f"--{self.kind}"])
        kind += ["--frequencies"] * self.frequencies
        kind += ["--allow-partial"] * bool(self.region and self.kind != "coverage")
        thresholds = [f"--thresholds={','.join(map(str, THRESHOLDS))}"] * (self.kind == "coverage")
        return [*kind, *thresholds, *(f"--{flag}={value}" for flag, value in values.items() if value)]

    def columns(self, samples: Samples) -> list[str]:
        """There are none if the choice must be refused."""
        if not {*(self.samples or []), *(self.excluded or [])} <= set(samples):
            return []
        return [name for name in self.samples or sorted(samples) if name not in (self.excluded or [])]

    def needs_pileups(self, rows: set[Allele]) -> bool:
        return self.kind == "coverage" or not parse(self.alleles) <= rows

    def leaves(self, region: str | None) -> bool:
        """Whether it asks the pileups of a place outside a job's region."""
        places = parse(self.alleles)
        if self.kind == "coverage" and self.region:
            places = {(*place, "", "") for place in positions(self.region)}
        return not all(is_within(place, region) for place in places)


def parse(alleles: list[str] | None) -> set[Allele]:
    fields = [allele.split(":") for allele in alleles or []]
    return {(contig, int(position), ref, alt) for contig, position, ref, alt in fields}


def positions(region: str | None) -> list[tuple[str, int]]:
    if not region:
        return [(contig, position + 1) for contig, length in LENGTHS.items() for position in range(length)]
    contig, first, last = region.replace("-", ":").split(":")
    return [(contig, position) for position in range(int(first), int(last) + 1)]


def draw(
    random: Random, genome: dict[str, str], seen: list[Allele], names: list[str], jobs: list[int], options: Options
) -> Question:
    """`seen` has an allele for each read that shows one."""
    kind = random.choice(["variants", "variants", "sites", "carriers", "coverage"])
    question = Question(kind, random.choice(["vcf", "bcf"]) if kind in ("variants", "sites") else "tsv")
    if kind != "coverage" and random.random() < 0.15:
        question = question._replace(format="parquet")
    if kind in ("variants", "sites"):
        question = question._replace(frequencies=random.random() < (0.7 if options.genotypes else 0.05))
    some = random.sample(names, min(2, len(names)))
    if kind != "sites" or question.frequencies:
        question = random.choice([question, question._replace(samples=some), question._replace(excluded=some)])
    contig = random.choice(list(LENGTHS))
    first, last = sorted(random.randint(1, LENGTHS[contig]) for _ in range(2))
    choices = [question, question._replace(region=f"{contig}:{first}-{last}")]
    if kind == "coverage" and WIDE in genome:
        # The truth does not have that contig's depths.
        return choices[1]
    if kind != "coverage":
        base = genome[contig][first - 1]
        other = random.choice([letter for letter in cohort.BASES if letter != base])
        unseen = (contig, first, other, base) if random.random() < 0.2 else (contig, first, base, other)
        alleles = {*random.sample(seen, random.randint(1, 3)), *[unseen] * (random.random() < 0.5)}
        spelt = {":".join(map(str, allele)): is_fit(allele, genome) for allele in sorted(alleles, reverse=True)}
        asked = question._replace(alleles=list(spelt), unfit=[allele for allele in spelt if not spelt[allele]])
        others = {other for allele in alleles for other in spellings(allele, genome)} - alleles
        asked = asked._replace(spellings=[":".join(map(str, other)) for other in sorted(others)])
        choices += [asked, asked, question._replace(new_since=random.choice(jobs))]
    return random.choice(choices)


def with_filters(random: Random, question: Question) -> Question:
    """Its job has called genotypes. Named alleles get no filter, since the truth lacks the GQ of an indel in a repeat."""
    if question.kind == "coverage":
        question = question._replace(kind="carriers")
    question = question._replace(alleles=None, unfit=None, spellings=None)
    if question.kind == "carriers":
        question = question._replace(frequencies=random.random() < 0.3)
    return question._replace(bounds=filters.draw(random, question.kind != "sites" or question.frequencies))


def is_fit(allele: Allele, genome: dict[str, str]) -> bool:
    contig, position, ref, alt = allele
    return genome[contig].startswith(ref, position - 1) and (ref[-1] != alt[-1] or position == 1)


def spellings(allele: Allele, genome: dict[str, str]) -> Iterator[Allele]:
    """The indels at other positions that make the same sequence of the contig."""
    contig, position, ref, alt = allele
    bases = genome[contig]
    changed = bases[: position - 1] + alt + bases[position - 1 + len(ref) :]
    for step in [-1, 1] * (len(ref) != len(alt)):
        start = position - 1 + step
        while 0 <= start <= len(bases) - len(ref):
            if bases[: start + 1] != changed[: start + 1] or bases[start + len(ref) :] != changed[start + len(alt) :]:
                break
            yield contig, start + 1, bases[start : start + len(ref)], changed[start : start + len(alt)]
            start += step


def read(question: Question, folder: Path) -> bytes:
    (file,) = (path for path in folder.iterdir() if path.suffix not in (".csi", ".tbi"))
    if file.name.removesuffix(".gz") != f"{question.kind}.{question.format}":
        raise ValueError(f"the answer is called {file.name}")
    if question.format == "parquet":
        return read_parquet(question, sorted(file.iterdir()) if file.is_dir() else [file])
    if question.format != "tsv":
        return pileup.table_of_vcf(subprocess.check_output(["bcftools", "view", file], text=True))
    if question.kind == "carriers":
        return carriers_of(*(line.split("\t") for line in file.read_text().splitlines()))
    # The mean and the shares are turned back into counts.
    rows = [line.split("\t") for line in file.read_text().splitlines()[1:]]
    return text_of([name, bases, *(round(float(part) * int(bases)) for part in parts)] for name, bases, *parts in rows)


def carriers_of(titles: list[str], *rows: Sequence[Any]) -> bytes:
    """All columns but GQ, which the truth does not model. AF is given as the count that it stands for."""
    records = [dict(zip(titles, row, strict=True)) for row in rows]
    for record in records:
        if "AF" in record:
            record["AF"] = "." if record["AF"] in (None, ".") else round(float(record["AF"]) * int(record["AN"]))
    judged = [title for title in titles if title not in ("GQ", "GENOTYPE_QUALITY")]
    return text_of([judged, *([record[title] for title in judged] for record in records)])


def read_parquet(question: Question, files: list[Path]) -> bytes:
    titles, *rows = json.loads(subprocess.check_output([PYTHON_WITH_DUCKDB, "-c", PRINT_PARQUET, *files]))
    if question.kind == "carriers":
        return carriers_of([title.upper() for title in titles], *rows)
    records = [dict(zip(titles, row, strict=True)) for row in rows]
    for record in records:
        if "AF" in record:
            record["AF"] = "." if record["AF"] is None else round(record["AF"] * record["AN"])
    judged = ["chrom", "pos", "ref", "alt", "sample", "samples", *COUNTS, "genotype", "AC", "AN", "AF"]
    return text_of([record[title] for title in judged if title in record] for record in records)


def parquet_of(question: Question, caller: Caller, call: Call, rows: set[Allele]) -> bytes:
    truth, samples, options = caller.truth, caller.samples, caller.options
    lines, columns = [], question.columns(samples)
    for allele in truth.in_order(rows):
        cells = {name: truth.cell(lanes, allele) for name, lanes in samples.items()}
        if question.kind == "sites":
            frequencies = truth.frequencies(call, allele, columns * question.frequencies).values()
            sums = map(sum, zip(*cells.values(), strict=True))
            lines.append([*allele, sum(cell[0] > 0 for cell in cells.values()), *sums, *frequencies])
        else:
            for name in columns:
                lines.append([*allele, name, *cells[name], *[call(allele, name)] * options.genotypes])
    return text_of(lines)


def answer(
    question: Question, truth: Truth, samples: Samples, options: Options, old: set[Allele], has_pileups: bool
) -> bytes | None:
    """What `read` must give, or None for a refusal. `old` has the rows of the job `new_since`."""
    columns, rows = question.columns(samples), truth.rows(samples, options)
    # An indel that is not shifted left has a count if reads show it there.
    reads = [truth.alt_reads[lane] for lanes in samples.values() for lane in lanes]
    unfit = parse(question.unfit) - rows
    shown = {allele for allele in unfit if len(allele[2]) != len(allele[3]) and any(lane[allele] for lane in reads)}
    if not columns or unfit - shown or (question.frequencies and not options.genotypes):
        return None
    # In Parquet, only the table of sites has a place for them.
    if question.frequencies and (question.kind, question.format) == ("variants", "parquet"):
        return None
    if question.kind == "coverage":
        places, lines = positions(question.region or options.region), []
        for name in columns:
            depths = truth.depths(samples[name])
            reached = [sum(depths[place] >= least for place in places) for least in THRESHOLDS]
            lines.append([name, len(places), sum(depths[place] for place in places), *reached])
        return text_of(lines)
    if question.leaves(options.region):
        return None
    caller = Caller(truth, samples, options, parse(question.alleles), parse(question.spellings), rows, has_pileups)
    rows = {allele for allele in parse(question.alleles) or rows - old if is_within(allele, question.region)}
    bounds = question.bounds or {}
    if bounds:
        rows = {row for row in rows if filters.takes_allele(bounds, "".join(caller.call(row, name) for name in samples))}

    def passes(allele: Allele, name: str, has_allele: bool) -> bool:
        return not bounds or filters.takes_call(bounds, allele, truth.cell(samples[name], allele), has_allele)

    def passing_call(allele: Allele, name: str) -> str:
        genotype = caller.call(allele, name)
        return genotype if passes(allele, name, "1" in genotype) else "./."

    if question.kind != "carriers" and question.format == "parquet":
        return parquet_of(question, caller, passing_call, rows)
    if question.kind != "carriers":
        shown = [] if question.kind == "sites" else columns
        return truth.table(samples, rows, shown, passing_call if options.genotypes else None, columns * question.frequencies)
    is_of_all = not question.samples and not question.excluded
    has_frequencies = options.genotypes and (is_of_all or question.frequencies or bool(bounds.keys() & filters.OF_ALLELES))
    counted_call, among = (passing_call, columns) if question.frequencies else (caller.call, sorted(samples))
    lines = [CARRIERS + ["GENOTYPE"] * options.genotypes + ["AC", "AN", "AF"] * has_frequencies]
    for allele in truth.in_order(rows):
        frequencies = truth.frequencies(counted_call, allele, among * has_frequencies).values()
        for name in columns:
            if caller.may_be_carrier(allele, name):
                return None
            if caller.is_carrier(allele, name) and passes(allele, name, has_allele=True):
                depth, ref_forward, alt_forward, ref_reverse, alt_reverse = truth.cell(samples[name], allele)
                call = [caller.call(allele, name)] * options.genotypes + [*frequencies]
                lines.append([*allele, name, depth, ref_forward, ref_reverse, alt_forward, alt_reverse, *call])
    return text_of(lines)
