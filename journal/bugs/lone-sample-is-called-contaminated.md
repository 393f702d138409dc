# A clean sample that was counted alone was called contaminated

**Found by** an independent test of the answers to questions.

**How it showed.** `--sample-stats` of one person said that half of her reads were foreign.

**Cause.** The alleles' frequencies come from the cohort's reads. Alone, she is heterozygous at every marker of frequency one half, which an even mixture of two people explains better than one person does.

**Fix.** She is judged only if the other samples' reads give another genotype at 15% of her markers, not counting those at which nobody has the reference's allele. Otherwise the figure is missing, with a warning. Counting samples would not do: a twin or a very thin sample leaves the frequencies her own too.

**Test.** `contamination_is_judged_only_beside_another_person`.

**Cost.** A contaminated sample that is counted alone is not flagged.
