"""Derives the table that `variants` must write from `samtools mpileup`, by docs/reference/counting.md."""

import re
import subprocess
from collections import Counter, defaultdict
from fractions import Fraction

from .cohort import Cohort

DEPTH, REFERENCE = "depth", "reference"
# One read's entry in a pileup: perhaps the mark of its start, then its base or gap, then perhaps
# the sign and length of an indel, whose letters follow.
ENTRY = re.compile(r"(?:\^.)?([^$])(?:([+-])(\d+))?")


def count(cohort: Cohort):
    """For each sample and site, counts DEPTH and each pair of an allele and a strand.

    An allele is REFERENCE, or a pair of REF and ALT.
    """
    counts = {}
    for sample, file in cohort.by_sample.items():
        command = ["samtools", "mpileup", "-B", "-A", "-x", "-d", "0", "-f", cohort.reference, file]
        pileup = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        counts[sample] = defaultdict(Counter)
        for line in pileup.splitlines():
            contig, position, anchor, depth, entries, _ = line.split("\t")
            if depth != "0":
                site = counts[sample][contig, int(position)]
                site[DEPTH] = int(depth)
                site.update(supported(anchor, entries))
    return counts


def supported(anchor, entries):
    at = 0
    while entry := ENTRY.search(entries, at):
        base, sign, length = entry.groups()
        at = entry.end() + int(length or 0)
        strand = "forward" if base == "." or base.isupper() else "reverse"
        if base in "ACGTacgt":
            yield (anchor, base.upper()), strand
        if sign and base not in "*<>":
            longer = anchor + entries[entry.end() : at].upper()
            yield (anchor, longer) if sign == "+" else (longer, anchor), strand
        elif base in ".,":
            yield REFERENCE, strand


def pool(counts):
    pooled = defaultdict(Counter)
    for sites in counts.values():
        for site, counted in sites.items():
            pooled[site].update(counted)
    return {"pooled": pooled}


def called(counts, min_reads=3, min_fraction="0"):
    """The alleles that get a row, as contig, position, REF and ALT."""
    alleles = set()
    for sites in counts.values():
        for site, counted in sites.items():
            for allele in {key[0] for key in counted if key != DEPTH} - {REFERENCE}:
                reads = counted[allele, "forward"] + counted[allele, "reverse"]
                if reads >= min_reads and reads >= Fraction(min_fraction) * counted[DEPTH]:
                    alleles.add((*site, *allele))
    return alleles


def table(cohort: Cohort, counts, alleles) -> bytes:
    """The expected output, in the form to which `table_of_vcf` reduces the real one."""
    samples, contigs = sorted(counts), list(cohort.genome)
    lines = [samples]
    for contig, position, *allele in sorted(alleles, key=lambda a: (contigs.index(a[0]), a[1:])):
        cells = [counts[sample].get((contig, position), Counter()) for sample in samples]
        info = [f"{k}={v}" for k, v in fields(sum(cells, Counter()), tuple(allele)).items()]
        info.append(f"NS={sum(cell[DEPTH] > 0 for cell in cells)}")
        columns = [":".join(fields(cell, tuple(allele)).values()) for cell in cells]
        lines.append([contig, str(position), *allele, *sorted(info), "DP:AD:ADF:ADR", *columns])
    return "".join("\t".join(line) + "\n" for line in lines).encode()


def fields(counted, allele):
    def reads(*strands):
        return ",".join(str(sum(counted[a, s] for s in strands)) for a in (REFERENCE, allele))

    return {
        "DP": str(counted[DEPTH]),
        "AD": reads("forward", "reverse"),
        "ADF": reads("forward"),
        "ADR": reads("reverse"),
    }


def table_of_vcf(text: str) -> bytes:
    """Drops what the documents leave open: the header, ID, QUAL, FILTER and the order of INFO.

    Of what `--genotypes` adds, only GT is kept. AF is turned back into a count, since its digits depend on the format.
    """
    if "\tGT:" in text:
        text = re.sub(r":GQ:PL|:[\d.]+:[\d,.]+(?=[\t\n]|$)", "", text)
    text = re.sub(r";QS=[^;\t\n]*", "", text)
    text = re.sub(r";AN=(\d+);AF=(\d[^;\t\n]*)", lambda of: f";AN={of[1]};AF={round(int(of[1]) * float(of[2]))}", text)
    names, *rows = (line.split("\t") for line in text.splitlines() if not line.startswith("##"))
    lines = [names[9:]]
    lines += [[*row[:2], *row[3:5], *sorted(row[7].split(";")), *row[8:]] for row in rows]
    return "".join("\t".join(line) + "\n" for line in lines).encode()
