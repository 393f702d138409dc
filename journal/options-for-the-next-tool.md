# Options for the next tool

**The problem.** Our VCF had counts and nothing else. `bcftools call` rejected it, sgkit failed on it,
and plink2 read every genotype as missing. Three kinds of data also came out badly: short fragments
had too much depth, introns had the depth of the reads that skip them, and a cohort at 1× had few
rows. Each remedy is an option, and none may make the answer depend on the plan. The rules are in
[docs/counting.md](../docs/reference/counting.md).

## Overlapping mates

samtools holds a read until its mate arrives, and compares the two. We considered these designs, and
built the last two.

| design | why not |
|---|---|
| Pair the mates within a split | The answer would depend on the splits and on the file's order. |
| Shuffle overlapping pairs by name | It matches samtools, but for short fragments it sends nearly every read through the switch. |
| Choose a mate by a hash of the name, or cut the overlap in its middle | The later mate must know where the earlier one ends. Only the optional `MC` tag says so. |
| Stop the earlier mate where the later one begins | Needs only `FLAG` and `PNEXT`, and was our first rule. But the later mate is nearly always the reverse, so it biased the strands. |
| **Cut the pair in the middle of its template** | Needs `TLEN` too, which both mates have. Each keeps its better half. |

Pairs have since been [brought together by name](bugs/mates-that-do-not-overlap-lose-bases.md) after all, since a rule for single records loses bases.

We had thought that a cut in the middle needs `MC`. It does only if it must never lose a base: with mates of one length, the template's
middle is the overlap's middle. We measured both rules on 150-base reads of 230-base fragments, aligned by bwa, at 1,064 alleles:

| | reads for the allele that are reverse | summed depth | with 30% of the reads trimmed by up to half | summed depth |
|---|---|---|---|---|
| both mates count | 50.1% | 38,046 | 49.9% | 35,173 |
| the first rule | 63.4% | 29,088 | 60.3% | 28,389 |
| **the template's middle** | 49.9% | 29,088 | 49.5% | 28,208 |
| samtools | | 29,092 | | 28,424 |

So the price is 0.8% of the depth of heavily trimmed reads, where the first rule lost 0.1%. An intron would move the middle far from
both reads, so templates of over 600 bases keep the first rule. With error-free reads, `DP` and `AD` equal samtools' in every row.

CRAM does not store `PNEXT` or `TLEN` when both mates are in one slice; it stores the distance to the mate's
record. With the option, we decode a slice's records twice, first for their positions alone. On
45 MB of CRAM that took 2.31 CPU seconds against 1.92.

## Genotypes

The reducer has counts but no qualities, so the first model was binomial with one error rate of 1%.
[It was wrong about indels](genotypes.md), and has been replaced. There is no prior, so adding a sample
never changes another's call.

A row has one allele. If only reads for the reference counted against it, a sample with two different
alleles would be `1/1` in both rows. So everything in the depth that is not the allele counts against it.
With `PL` and `INFO/QS`, `bcftools call -m` reads our file.

## A threshold over the cohort

The batch that collects a window's rows now keeps a sum of reads with each. It was already bounded by
dropping its last rows and going through the window again, and a row that stays has seen every
sample, so the sums need no other mechanism. Both plans use it. The staged plan sends no more than
before, since single reads already travel in its first exchange. Fractions need the depth, which
that plan learns last, so they are applied where a row is written.

100 generated samples carried 1,995 alleles. With their reads thinned to 1×:

| options | rows | true alleles |
|---|---|---|
| defaults | 594 | 594 |
| `--min-cohort-alt-reads 5` | 1,039 | 1,039 |
| `--min-cohort-alt-reads 3` | 1,230 | 1,227 |
| `--pooled` | the same 1,230 | 1,227 |

The estimate that divides crowded windows among reducers looks at one sample at a time, so it does
not foresee these rows. That can cost balance, but not correctness.

## The header

samtools writes the reference's path and the command line. Both differ between clusters, and our file
must not. We write checksums and a canonical list of options instead. An MD5 for each contig would be
the standard way, but one reducer would have to hash the whole genome before its first row.

## What the default path pays

CPU time on a busy 32-core machine could not show a difference (0.99 s before and after, on 20 BAM
files, medians of 11 alternating runs), so we counted instructions with cachegrind on one 6 MB file.

| kernel | instructions | |
|---|---|---|
| before the options | 404.4 million | |
| a second call of the inner loop for a shortened read | 410.7 million | +1.6% |
| one call, and a test of the end in each CIGAR step | 407.5 million | +0.8% |
| the CIGAR is shortened beforehand, out of line | 405.3 million | +0.2% |

We had assumed that a branch that is never taken costs nothing. CRAM showed the same effect: a second
caller of the record decoder changed what the compiler inlined, and cost 1.9%. The decoder has since
become generic, so each pass has its own copy, and the unused pass costs 0.6% of the instructions.
