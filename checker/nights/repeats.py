"""The genotypes and carriers of an indel that is asked for by name, by "Any allele" in docs/guide/questions.md."""

import math
from dataclasses import dataclass
from fractions import Fraction

from .truth import Allele, Options, Samples, Truth, genotype, is_within


@dataclass
class Caller:
    truth: Truth
    samples: Samples
    options: Options
    # The alleles that are asked for by name, and their other spellings.
    named: set[Allele]
    rows: set[Allele]
    has_pileups: bool

    def further_right(self, allele: Allele) -> list[Allele]:
        contig, position, ref, alt = allele
        for base in "ACGT":
            following = (contig, position + 1, ref[1:] + base, alt[1:] + base)
            if len(ref) != len(alt) and following in self.named:
                return [following, *self.further_right(following)]
        return []

    def is_unshifted(self, allele: Allele) -> bool:
        _, position, ref, alt = allele
        return allele in self.named and position > 1 and ref[-1] == alt[-1]

    def bounds(self, allele: Allele, name: str) -> tuple[int, int, int]:
        """A sample's depth, and the fewest and the most reads that it can have for an allele in all spellings."""
        depth = self.truth.cell(self.samples[name], allele)[0]
        known, unseen = self.reads(allele, name), 0.0
        for other in [] if self.is_unshifted(allele) else self.further_right(allele):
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
        return least if least == most and not self.is_unshifted(allele) else "./."

    def are_enough(self, reads: int, depth: int) -> bool:
        return reads >= self.options.min_reads and reads >= Fraction(self.options.min_fraction) * depth

    def is_carrier(self, allele: Allele, name: str) -> bool:
        depth, known, _ = self.bounds(allele, name)
        return self.are_enough(known, depth)

    def may_be_carrier(self, allele: Allele, name: str) -> bool:
        """Whether unseen reads leave its genotype open, and could make it a carrier that is not listed."""
        depth, known, most = self.bounds(allele, name)
        return self.call(allele, name) == "./." and self.are_enough(most, depth) and not self.are_enough(known, depth)
