# No verdict without evidence

Independent tests found that kinship and the checks of pedigrees and sexes gave firm, wrong answers on thin reads, gene panels and exomes.
Their bounds were fixed numbers that suit a deep genome.

## What was chosen

- **Depth.** The rate at which a sample's heterozygotes are called homozygous follows from its depths. It corrects the kinship behind `RELATION`, and the
  opposite homozygotes that a child may have. `KINSHIP` stays plink2's number. A stricter bound on calls would have changed that number.
- **Linkage.** A jackknife over loci of 100 kb measures it within each pair, so it works for a trio. It cannot see that one gene is linked throughout, so a single
  locus shows nothing, unless its neighbouring markers show all four haplotypes as often as free ones would.
- **Descent.** Siblings look like a parent and a child on half of any chromosome. The number of independent segments follows from where the markers lie.
- **A parent** agrees only if siblings are ruled out, and is contradicted only if a parent is.
- **More markers.** If 16,000 cannot show the third degree, a second round takes up to 16 times as many, in cohorts of under 10,000 samples.
- **X and Y** are set beside the cohort's plain men and women, and the markers within one read's length count once.

## Wrong guesses

The deviation of strangers was 0.43 over the root of the heterozygous markers. By the arithmetic it is 0.52, and a downward bias of the estimate had hidden that.
A normal tail was too long: on 60 genes and 4 samples it listed 201 of 500 pairs of the first degree. With the cube root it lists 356, and still no stranger.
The first test against siblings was too strict: it confirmed 9 of 160 parents in the genomes at 8× below.

## Rates

Each row adds up ten seeds of 16 simulated people in two families, from reads to answers. Founders have linked haplotypes from a coalescent. The "genome" has only 5,280 SNVs in
440 loci of 600 bases, the exome 1,980 in 330 targets with an eightieth of the depth elsewhere, and the panel 1,100 in 22 genes. In the last two, X is captured 0.7 to 1.5 times as well as
the autosomes, and Y 0, 0.5 or 1 times. No real people were tried.

Pairs listed: before / now / plink2 with a kinship of 0.044 or more. A refused question lists none.

| | Strangers, of 880 | First degree, of 180 | Second, of 120 | Cousins, of 20 |
|---|---|---|---|---|
| genome, 5× | 0 / 0 / 106 | 0 / 6 / 171 | 0 / 0 / 55 | 0 / 0 / 8 |
| genome, 8× | 0 / 0 / 7 | 152 / 180 / 180 | 2 / 27 / 98 | 0 / 0 / 5 |
| genome, 30× | 0 / 0 / 32 | 180 / 180 / 180 | 30 / 50 / 118 | 0 / 0 / 14 |
| genome, 100× | 0 / 0 / 30 | 180 / 180 / 180 | 33 / 53 / 119 | 0 / 0 / 8 |
| exome, 5× | 0 / 0 / 185 | 0 / 0 / 138 | 0 / 0 / 50 | 0 / 0 / 4 |
| exome, 8× | 0 / 0 / 34 | 67 / 159 / 180 | 0 / 7 / 98 | 0 / 0 / 3 |
| exome, 30× | 0 / 0 / 59 | 151 / 173 / 180 | 21 / 30 / 112 | 0 / 0 / 12 |
| exome, 100× | 0 / 0 / 45 | 177 / 180 / 180 | 8 / 17 / 117 | 0 / 0 / 10 |
| panel, 5× | 0 / 0 / 231 | 0 / 0 / 118 | 0 / 0 / 48 | 0 / 0 / 3 |
| panel, 8× | 0 / 0 / 146 | 0 / 1 / 169 | 0 / 0 / 52 | 0 / 0 / 6 |
| panel, 30× | 0 / 0 / 226 | 0 / 1 / 178 | 0 / 0 / 81 | 0 / 0 / 10 |
| panel, 100× | 0 / 0 / 280 | 0 / 1 / 176 | 0 / 0 / 85 | 0 / 0 / 9 |

Verdicts: before / now. Those that are not counted were `undecided`, or the question was refused.

| | True parents denied, of 160 | Confirmed | Sisters confirmed as the mother, of 20 | Denied | Strangers denied as the father, of 20 | Wrong sex or falsely aneuploid, of 160 | Right sex |
|---|---|---|---|---|---|---|---|
| genome, 5× | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 8 / 1 | 0 / 0 | 160 / 160 |
| genome, 8× | 0 / 0 | 135 / 118 | 14 / 0 | 1 / 2 | 20 / 20 | 0 / 0 | 160 / 160 |
| genome, 30× | 0 / 0 | 160 / 160 | 0 / 0 | 20 / 18 | 20 / 20 | 0 / 0 | 160 / 160 |
| genome, 100× | 0 / 0 | 160 / 160 | 0 / 0 | 20 / 17 | 20 / 20 | 0 / 0 | 160 / 160 |
| exome, 5× | 5 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 9 / 0 | 0 / 0 | 120 / 159 |
| exome, 8× | 0 / 0 | 58 / 24 | 9 / 0 | 0 / 0 | 20 / 18 | 0 / 0 | 119 / 160 |
| exome, 30× | 0 / 0 | 135 / 158 | 1 / 0 | 18 / 7 | 19 / 20 | 22 / 0 | 106 / 160 |
| exome, 100× | 0 / 0 | 158 / 160 | 2 / 0 | 18 / 10 | 20 / 20 | 33 / 0 | 96 / 160 |
| panel, 5× | 3 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 6 / 0 | 0 / 0 | 112 / 145 |
| panel, 8× | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 | 4 / 0 | 108 / 147 |
| panel, 30× | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 1 / 8 | 6 / 0 | 123 / 157 |
| panel, 100× | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 1 | 0 / 5 | 9 / 0 | 119 / 156 |

`query/kinship/simulated.rs` tries larger genomes, single genes and one chromosome without reads, and prints its rates. There, no stranger was listed or confirmed as a father, 1 of about 2,000 sisters
was confirmed as the mother, and at worst 4 of 1,500 true relations were denied (4 genes at 8×).

## What it costs

Wrong parents are denied less often where markers are few, and 22 genes show hardly any relative. Cousins on a short genome are still not listed: plink2 finds about half of them there, among more strangers.
`--sample-stats` and `--kinship` read every sample at the markers, whichever are chosen. Among fewer than five samples, `duplicated` still takes markers to be unlinked.
