# Looser refusals let wrong answers through

**Found by** an independent review of the fixes for [comments in tables](comment-is-taken-for-titles.md), [rows of indels](row-of-an-indel-is-refused.md) and [stray reads](a-few-unshifted-reads-stop-a-night.md).

| How it showed | Cause | Fix |
|---|---|---|
| `start (hg19)` won over `start`, and `start (kb)` was read as BED. | Nearly any remark was dropped from a title. | Each kind of table lists the remarks that change nothing. |
| `#sample`, `sex` and `note` were no titles if the first notes were empty. | Rows were measured without their empty last cells. | Only a comment with spaces can be belied by the rows. |
| A store gave zeros for a sample whose 12 reads showed a deletion at six places. | Each spelling was judged by itself, and by its row. | A question to a store adds up her reads at the other spellings. |
| After `--sexes` was corrected, a night called a carrier `0`. | Her stray reads were judged at her former ploidy, and never again. | They must change no call at either ploidy. |

**Tests.** `remarks_and_empty_notes_move_no_column`, `a_store_adds_up_the_reads_that_are_spread_over_a_repeat` and `reads_further_right_are_refused_if_a_corrected_sex_would_make_them_matter`.

**Cost.** A job also fails if stray reads that meet the thresholds would change only a diploid sample's haploid call. A question to a store fetches every sample's counts for an indel that has stray reads, which was not timed.

**Without a store**, reads under the thresholds cannot be seen. To refuse every row that has a zero would refuse nearly every indel in a repeat. But the thresholds bound the unseen reads at each other spelling.
So the question is refused only if that many could change the diploid genotype of a sample that the answer tells of, and no store that has filled since can be asked. The checker of nights computes the same bound from samtools' counts, and allows no other such refusal.
The tests are `an_indel_gets_no_zeros_though_its_other_position_has_no_row` and `without_a_store_an_indel_is_refused_just_if_unseen_reads_could_change_a_genotype`.

That also refuses sound questions about thinly covered samples and long repeats, since their rows are the very same. Two older tests now accept this refusal, and then give `--allow-partial`. To be exact, a job would have to record its stray reads in its output.

**Left.** A zero may still hide reads that change no genotype. A job with `--sites --genotypes` still judges each spelling by itself, and no fix for that was tried. Each has an expected failure in `one_answer.rs`.
