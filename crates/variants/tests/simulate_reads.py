"""Makes diploid samples of a real genome, and Illumina-like pairs of reads from each.

Usage: simulate_reads.py BASES SAMPLES DEPTH READ_LENGTH SEED < genome.fa

Writes ref.fa with the first BASES of the genome, truth.vcf, and s0.fq, s1.fq and so on, in which
mates follow each other. There is a variant in every stretch of 300 bases, and half are indels.
As in real genomes, most indels are short, and many lengthen or shorten a repeat.
"""

import random
import sys

STRETCH = 300
LENGTHS = range(1, 31)
ERROR_RATE = 0.004
COMPLEMENT = str.maketrans("ACGT", "TGCA")


def repeat_length(genome, start, period):
    end = start
    while end < start + 50 and genome[end] == genome[end + period]:
        end += 1
    return end - start


def variant(genome, places):
    """Returns a position from 0, REF and ALT."""
    at = random.choice(places)
    if random.random() < 0.5:
        return at, genome[at], random.choice("ACGT".replace(genome[at], ""))
    [length] = random.choices(LENGTHS, [length**-1.7 for length in LENGTHS])
    inserted = "".join(random.choices("ACGT", k=length))
    if random.random() < 0.5:
        at = max(places, key=lambda place: repeat_length(genome, place + 1, length))
        inserted = genome[at + 1 : at + 1 + length]
    if random.random() < 0.5:
        return at, genome[at], genome[at] + inserted
    return at, genome[at : at + 1 + length], genome[at]


def haplotype(genome, variants):
    pieces, done = [], 0
    for at, reference, allele in variants:
        pieces += [genome[done:at], allele]
        done = at + len(reference)
    return "".join(pieces) + genome[done:]


def sequence(template):
    """Returns a read's bases and qualities. One error in fifty is an indel."""
    bases, qualities = list(template), ["F"] * len(template)
    at = int(random.expovariate(ERROR_RATE))
    while at < len(bases):
        if random.random() < 0.02:
            copies = random.choice([0, 2])
            bases[at], qualities[at] = bases[at] * copies, qualities[at] * copies
        else:
            bases[at] = random.choice("ACGT".replace(bases[at], ""))
            qualities[at] = random.choice(",,:F")
        at += 1 + int(random.expovariate(ERROR_RATE))
    return "".join(bases), "".join(qualities)


def write_pairs(out, haplotypes, pairs, read_length):
    for pair in range(pairs):
        source = random.choice(haplotypes)
        length = max(read_length, int(random.gauss(read_length + 250, 70)))
        start = random.randrange(len(source) - length)
        fragment = source[start : start + length]
        ends = [fragment[:read_length], fragment[-read_length:].translate(COMPLEMENT)[::-1]]
        for template in random.sample(ends, 2):
            out.write("@{}\n{}\n+\n{}\n".format(pair, *sequence(template)))


def main():
    bases, samples, depth, read_length, seed = map(int, sys.argv[1:])
    random.seed(seed)
    genome = "".join(line.strip() for line in sys.stdin if line[0] != ">")[:bases].upper()
    with open("ref.fa", "w") as out:
        out.write(f">genome\n{genome}\n")
    starts = range(1000, len(genome) - 1000, STRETCH)
    variants = [variant(genome, range(start, start + STRETCH - 40)) for start in starts]
    names = [f"s{sample}" for sample in range(samples)]
    genotypes = [[random.choices("01", k=2) for _ in names] for _ in variants]
    with open("truth.vcf", "w") as out:
        out.write("##fileformat=VCFv4.2\n##contig=<ID=genome>\n")
        out.write('##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n')
        print(*"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split(), *names, sep="\t", file=out)
        for (at, reference, allele), row in zip(variants, genotypes):
            fixed = ["genome", at + 1, ".", reference, allele, ".", ".", ".", "GT"]
            print(*fixed, *map("/".join, row), sep="\t", file=out)
    for sample, name in enumerate(names):
        haplotypes = [
            haplotype(genome, [it for it, row in zip(variants, genotypes) if row[sample][copy] == "1"])
            for copy in range(2)
        ]
        with open(f"{name}.fq", "w") as out:
            write_pairs(out, haplotypes, len(genome) * depth // read_length // 2, read_length)


main()
