# Finding bad samples

**The problem.** One thin, contaminated, swapped or duplicated sample spoils a cohort's counts, and finding her took a download of the whole VCF and other tools. [The reference](../docs/reference/questions.md#sample-statistics) has the columns and flags.

**The roofline.** Reading every cell grows with the genome. A sample's faults show at some thousands of common SNVs, so the cells that are needed are the samples times those, after one pass over the rows' sums.
All pairs of 100,000 samples would be five billion comparisons. Coverage is another matter: it is exact, and reads each pileup of its regions once.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| When? | When somebody asks, also for the report. | In the night, which would have to read old samples' pileups whenever the markers changed. |
| Which markers? | The cohort's own common SNVs, in evenly spaced stretches, at about the depth of the median *read*. | A list of known sites, which needs one for each assembly. The median *row*, which in an exome may be off target. |
| Contamination | The likeliest mixture of two people, given the alleles' frequencies. | The share of heterozygotes. Below, it is 0.31 with 3% of foreign reads, and 0.29 to 0.32 without any. |
| Duplicates | 64 rounds, each of which sorts the samples by about log₂ N genotypes and compares each with four neighbours at most. That is under 26 million comparisons for 100,000. | All pairs. One hash of all genotypes, which one error defeats. |
| Sex | Depth on X and Y and alleles on X, if they agree. | Depth alone, which takes a haploid strain for a woman. |

A false flag in each hundred would be a thousand in a biobank, so the thresholds lean to silence. Contamination must be e¹² times as likely as a tolerated share. That share is 1%, and three times her share of third alleles, because errors look like
foreign reads. Two samples must differ at 8% of the markers at most, and lie further from the cohort's strangers than the closest of all pairs would by chance. `thin` begins at 40% of the usual depth, well below the spread of a sound batch.

## Tried

All of this is simulated. No real cohort was at hand, and real reads have errors of mapping that these lack.

Nine clean cohorts of `sluice-lab cohort`, with 490 samples in all, raised no flag: 2, 20 and 400 genomes, an exome, a panel, low-pass, Nanopore, HiFi and strains. With samtools, one person's reads were then mixed into seven others, at depths of 19 to 30:

| Foreign reads | 0.7% | 1.5% | 2.5% | 3.0% | 8.5% | 23% | 49% |
|---|---|---|---|---|---|---|---|
| Estimate | 0 | 1% | 3% | 3% | 7% | 25% | 50% |
| Flagged | no | no | yes | yes | yes | yes | yes |

A test finds all of 100 noisy duplicates among 100,000 fingerprints, and none of 100 relatives, in under 2 s on a busy machine.

## What failed

- The spread of strangers' differences was to show when the markers are too few. But in a gene with four haplotypes, a ninth of the pairs are equal while the median deviation stays small. Markers that divide a dozen samples alike now count as one.
- A low-pass cohort got a clean table, though it has no genotypes to judge. It now gets a warning.
