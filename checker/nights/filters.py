"""The bounds that a question sets on alleles and on calls, by "Filters" in docs/guide/questions.md."""

from fractions import Fraction
from random import Random

from .truth import Allele, quality

# Each bound by the name of its option. The fractions are exact in binary, so rounding cannot decide.
Bounds = dict[str, str]
OF_ALLELES = {"min-af": ["0.0625", "0.25"], "max-af": ["0.0625", "0.125", "0.25"], "min-ac": ["1", "2", "3"], "max-ac": ["0", "1", "2"]}
OF_CALLS = {"min-gq": ["3", "10", "20", "30"], "min-depth": ["3", "5", "8"], "min-fraction": ["0.25", "0.5", "0.75"]}


def draw(random: Random, has_calls: bool) -> Bounds:
    lower, upper = random.choice([["min-af", "min-ac"], ["max-af", "max-ac"]])
    names = [lower, upper, *OF_CALLS] if has_calls else [lower, upper]
    chosen = random.sample(names, random.randint(1, min(3, len(names))))
    return {name: random.choice((OF_ALLELES | OF_CALLS)[name]) for name in chosen}


def takes_allele(bounds: Bounds, calls: str) -> bool:
    """`calls` has the genotypes of the whole cohort, as they are without any filter."""
    copies, called = calls.count("1"), calls.count("0") + calls.count("1")
    if not called and bounds.keys() & {"min-af", "max-af"}:
        return False
    values = {"ac": Fraction(copies), "af": Fraction(copies, called or 1)}
    return all(Fraction(bounds.get(f"min-{of}", 0)) <= value <= Fraction(bounds.get(f"max-{of}", value)) for of, value in values.items())


def takes_call(bounds: Bounds, allele: Allele, cell: tuple[int, ...], has_allele: bool) -> bool:
    depth, reads = cell[0], cell[2] + cell[4]
    has_fraction = reads >= Fraction(bounds.get("min-fraction", 0)) * depth or not has_allele
    return has_fraction and depth >= int(bounds.get("min-depth", 0)) and quality(allele, cell) >= int(bounds.get("min-gq", 0))
