"""The genotypes and carriers of an indel that is asked for by name, by docs/reference/questions.md."""

import math
from dataclasses import dataclass
from fractions import Fraction

from .truth import Allele, Options, Samples, Truth, genotype, is_within


@dataclass
class Caller:
    truth: Truth
    samples: Samples
    options: Options
    asked: set[Allele]
    # The other ways to write those.
    spellings: set[Allele]
    rows: set[Allele]
    has_pileups: bool

    def neighbours(self, allele: Allele, step: int) -> list[Allele]:
        """Its spellings further right if `step` is 1, and further left if it is -1."""
        contig, position, ref, alt = allele
        for base in "ACGT":
            moved = (ref[1:] + base, alt[1:] + base) if step > 0 else (base + ref[:-1], base + alt[:-1])
            other = (contig, position + step, *moved)
            can_move = len(ref) != len(alt) and (step > 0 or ref[-1] == alt[-1])
            if can_move and other in self.asked | self.spellings:
                return [other, *self.neighbours(other, step)]
        return []

    def is_second(self, allele: Allele) -> bool:
        return not self.asked.isdisjoint(self.neighbours(allele, -1))

    def bounds(self, allele: Allele, name: str) -> tuple[int, int, int]:
        """A sample's depth, and the fewest and the most reads that it can have for an allele in all spellings."""
        depth = self.truth.cell(self.samples[name], allele)[0]
        known, unseen = self.reads(allele, name), 0.0
        for other in [] if self.is_second(allele) else self.neighbours(allele, -1) + self.neighbours(allele, 1):
            is_counted = is_within(other, self.options.region)
            if other in self.rows or (self.has_pileups and is_counted):
                known += self.reads(other, name)
            elif is_counted and not Fraction(self.options.min_fraction):
                unseen += self.options.min_reads - 1
            else:
                unseen = math.inf
        return depth, known, int(min(depth, known + unseen))

    def reads(self, allele: Allele, name: str) -> int:
        cell = self.truth.cell(self.samples[name], allele)
        return cell[2] + cell[4]

    def call(self, allele: Allele, name: str) -> str:
        depth, *reads = self.bounds(allele, name)
        least, most = (genotype(allele, (depth, 0, min(depth, number), 0, 0)) for number in reads)
        return least if least == most and not self.is_second(allele) else "./."

    def are_enough(self, reads: int, depth: int) -> bool:
        return reads >= self.options.min_reads and reads >= Fraction(self.options.min_fraction) * depth

    def is_carrier(self, allele: Allele, name: str) -> bool:
        depth, known, _ = self.bounds(allele, name)
        return self.are_enough(known, depth)

    def may_be_carrier(self, allele: Allele, name: str) -> bool:
        """Whether it may have the allele, and unseen reads could make it a carrier that is not listed."""
        depth, known, most = self.bounds(allele, name)
        return self.call(allele, name) != "0/0" and self.are_enough(most, depth) and not self.are_enough(known, depth)
