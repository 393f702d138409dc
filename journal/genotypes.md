# Genotypes that expect the aligner's bias

**The problem.** Our first model was binomial: a read shows the allele with probability 1%, 50% or 99%.
On our generated cohort it got 97.6% of indel genotypes right against bcftools' 94.7%, and we published that. But
the generator writes each read's true CIGAR, and an aligner cannot. A read that ends soon after an indel, or inside the repeat
that the indel changes, is aligned with a mismatch or a clip instead, and counts against the indel. An independent check with bwa
found that we were well behind bcftools, and sure of our wrong calls.

The lesson is that a test whose input skips a real tool also skips that tool's errors. The test now
[simulates reads](../crates/variants/tests/simulate_reads.py) from a real genome and aligns them with bwa.

## How much is lost

This is the share of the depth that shows a homozygous allele, on *E. coli* at 30×.

| reads of | SNV | deletion of 1 | of 8 to 15 | insertion of 1 | of 4 to 7 | of 16 to 30 |
|---|---|---|---|---|---|---|
| 100 bases | 0.99 | 0.94 | 0.78 | 0.90 | 0.76 | 0.34 |
| 150 bases | 0.99 | 0.95 | 0.84 | 0.93 | 0.83 | 0.50 |
| 250 bases | 1.00 | 0.96 | 0.95 | 0.95 | 0.90 | 0.60 |

The old model called anything under 0.85 heterozygous. The odds of a loss grow about linearly with the length,
and nearly three times as fast for insertions, whose own bases use up the read.

## The options

| option | verdict |
|---|---|
| Leave reads that end near an indel out of its depth | It changes the counts, which must stay those of samtools. |
| Estimate the loss from the row's other samples | Adding a sample would change the others' calls. Not built. |
| Use the length of the repeat in the reference | Calling would need the reference and not only the row. Not built. |
| A beta-binomial whose mean follows the length, with a fixed α | 97.5%, 97.7% and 97.8% right for the three read lengths. |
| **The same with a fixed β, so that it is less sure of longer indels** | 97.5%, 97.9% and 98.2%. It also suits read lengths that it cannot know. |

Those figures are from the fit, on *E. coli* with one seed, among the alleles that have a row. Maximum likelihood gave
losses of 0.039 + 0.015 and 0.043 a base, which we rounded.

We had expected the homozygotes to be the whole problem. But a binomial is also too sure that a few reads
mean a heterozygote: a read from another copy of a repeat brings that copy's allele with it, so errors come in groups. With a
heavy tail for no copies, the wrong indel calls with a `GQ` of 30 or more fell from 20 in 4,939 to 4 in 3,235.

SNVs use the same model with a small loss. At first they had the indels' tail too. That left a fifth of all SNV
calls under a `GQ` of 30, and `bcftools call`, whose prior is about that strong, lost 1.2% of them. They now have a lighter one.
This is the one choice that we made after seeing a result on another genome: 150,000 bases of *V. cholerae*, with a seed that the table below does not use.

## The result

These are indels on genomes and seeds that the fit did not see. [The counting rules](../docs/reference/counting.md#genotypes) have the SNVs at 150 bases.
Each line is four simulated diploid samples of 600,000 bases, aligned by bwa, with about 3,000 genotypes of each kind. The last four lines are *S. aureus* too. In the last three, 98.7%, 98.4% and 99.1% of our SNVs were right, and 99.3%, 99.0% and 99.5% of bcftools'.
`bcftools call` on our output got 87.2% to 96.9% of the indels right, which is fewer than our own calls in every line.

| | right: before | now | bcftools | `1/1` called `0/1`: before | now | bcftools | wrong with `GQ` ≥ 20: before | now | bcftools |
|---|---|---|---|---|---|---|---|---|---|
| *H. pylori*, 30×, 150 bases | 92.2% | 98.3% | 99.0% | 19.7% | 1.5% | 2.4% | 5.1% | 0.3% | 0.4% |
| *V. cholerae* | 87.7% | 93.5% | 96.7% | 21.4% | 4.3% | 2.0% | 8.7% | 1.2% | 0.4% |
| *S. aureus* | 92.9% | 97.4% | 99.0% | 17.6% | 2.5% | 1.6% | 4.6% | 0.4% | 0.3% |
| at 10× | 86.6% | 90.4% | 96.9% | 23.3% | 6.2% | 0.7% | 5.0% | 1.2% | 0.5% |
| at 60× | 92.1% | 97.8% | 98.5% | 19.2% | 2.4% | 2.1% | 6.4% | 0.8% | 0.5% |
| with 100 bases | 88.1% | 96.3% | 97.9% | 27.8% | 4.3% | 2.3% | 7.6% | 0.6% | 0.2% |
| with 250 bases | 95.3% | 96.9% | 98.8% | 11.3% | 1.6% | 1.7% | 3.3% | 0.7% | 0.4% |

bcftools stays ahead, most at low depth, where every read that it recovers by realigning matters.

The old model computed in integers, so that all machines would write the same file. The new one takes `lgamma` from the
`libm` crate, which does not call the system's library. It looks depths under 128 up in a table.

## Ploidy

We take the tables and files of `bcftools call`, and a test compares every sample's ploidy with that of bcftools at the edges of
the pseudoautosomal regions. We had expected to compare a sample's own ploidy too, but bcftools 1.16 ignored it under `--ploidy 1`
and `--ploidy 2`, and took a 0 for a sex. We follow its manual there. The table names contigs, so writing a row needs no reference.

## A smaller table

`--terse` ends a cell after its depth if every entry supports the reference. VCF lets trailing fields be dropped, so readers need
nothing new. On 400 generated samples with mostly rare alleles, the text is 3.6 times smaller and the file 2.1 times (1,509,417 bytes to
731,907); with genotypes, 3.2 and 2.1 times. Keeping `GQ` in such cells would have meant a `.` for each field before it, or another order of the fields.
