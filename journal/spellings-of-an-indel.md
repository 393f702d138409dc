# An indel is called from all its spellings

In a repeat, an aligner may anchor one indel at any of several positions. The counts stay where it put them, which is a fixed rule. So a listed indel's row could call a carrier `0/0`.

Four rounds of refusals had not ended that. They judged each spelling by the thresholds, so six reads at three positions [passed unseen](bugs/looser-refusals-let-wrong-answers-through.md),
while three harmless ones [could stop a night](bugs/a-few-unshifted-reads-stop-a-night.md). A review of the design proposed to call the genotype from the sum instead.

## The rule

The leftmost row takes the reads of all spellings for `GT`, `GQ`, `PL` and `QS`, and the other rows get no call. How a row is called follows from the options and the reference alone.
Each cell has one more number, which is added up, kept in parts and copied from a base like its counts. A store finds it in the pileups when it makes the cells.

| Question | Chosen | Rejected |
|---|---|---|
| How do the other spellings reach the row? | Each sample's indels are matched with the listed repeats. Long indels are records of their own, so they are read ahead in a window that lists one. | Hidden sites, one for each spelling. They would cost a cell for every sample and position of every listed repeat, and come after the row that needs them. |
| A partition bound falls inside a repeat. | The shares of the window overlap to the repeat's end. | Choosing no such bounds. The engine promises only that bounds rest on a rough estimate. |
| A repeat goes on in the next window. | No call, and a warning. For an indel with *n* other spellings that is *n* positions in 3,072. | An exchange between tasks, and between the ranges of a store. |
| `--alleles` | The client asks for the other spellings, and repeats its question with each sample's sum. That works across windows, and on outputs of earlier releases. | Adding up on the holders. An ordinary part does not know whether another part has a row of the repeat. |
| No store, so the thresholds hide reads. | The call is missing if the fewest and the most reads give different ones. | A refusal of the whole answer, as before. It remains for `--carriers`, whose list cannot say "unknown". That passes over only a sample that is `0/0` in any case, or nearly every such question would be refused. |

## Carriers of an indel that is not listed

A filter could [drop a carrier](bugs/split-spellings-lose-their-carrier.md) whose reads were split between two rows. The client can only add up rows that it knows of, and a row in which nobody passes sent it nothing.

| Option | Outcome |
|---|---|
| Ask for all indels' sites first | Not built. It reads no sample, but the lines that it finds would have to be sorted into the answer. |
| Give every line of an indel the joint call, also without a filter | Not built. The plain list of carriers would no longer be that of the rows, and would always need the reference. |
| The holders also send an indel's lines that may only lack reads, with a mark | Chosen. The lines stay in order, and a filtered answer has only lines of the unfiltered one. |

Each spelling's row is judged with the others' reads, since its depth is its own. The cells of many repeats are now fetched in one request, where each took its own.
`--min-gq`, `--min-fraction` and the lower bounds now cost what the upper bounds did: the client reads every line, and asks which spellings of each indel have rows. That was not timed on a large cohort.

## What went wrong on the way

- **`QS` was first left as a count.** `bcftools call -m` then turned `1/1` with a `PL` of 101,84,0 into `0/0`, since it drops an allele whose `QS` is 0. A night now reads its changed samples' pileups twice, in jobs with `--sites --genotypes`, to add up the shares. That was not timed.
- **The reads that a job sees depended on its plan.** `--only-sites` skipped a read that begins inside a repeat, but pileups that were kept of whole files have it. No formula can leave it out again, since two sets of reads that differ in this give one pileup. So such a job now maps the repeats too, if it calls genotypes.
- **`--alleles` first gave no call to any indel that is not shifted left.** An older test asks for every row of an output by name, and lost sound genotypes. The leftmost spelling that is asked for now has the call.
- The plain model found that a question about a listed repeat across two windows got a call only if somebody had a read further right.

## Tests

The plain model now states the genotypes, and checks `GT` and `PL` of every cell. `every_plan_calls_a_listed_indel_from_all_of_its_spellings` and `every_night_calls_a_listed_indel_from_all_of_its_spellings` plant repeats, with short and long units, also at the windows' borders.
The model no longer gives `--allow-unshifted-reads`, and the judge of nights computes the answer where it had three excuses for refusals.

These tests expected a refusal. Each now expects the calls for such reads.

| Was | Is |
|---|---|
| `unshifted_reads_are_refused_alike_on_any_night` | the two above |
| `an_indel_that_reads_show_at_another_position_gets_no_zeros` | `an_indel_that_reads_show_at_another_position_has_its_carriers_and_a_warning` |
| `without_a_store_an_indel_is_refused_just_if_unseen_reads_could_change_a_genotype`, `an_indel_gets_no_zeros_though_its_other_position_has_no_row`, and the expected failure `without_a_store_a_zero_hides_not_even_a_read_that_changes_no_genotype`, whose zero is the right count | `without_a_store_a_genotype_is_missing_just_if_unseen_reads_could_change_it` |
| the expected failure `a_listed_indel_is_not_denied_where_reads_are_spread_over_its_repeat` | `a_listed_indel_is_called_from_reads_that_are_spread_over_its_repeat` |
| the last step of `every_answer_is_what_bcftools_finds_in_the_whole_of_an_ordinary_output_or_of_a_version`, which gave `--allow-partial` | the same step, in which a call without a store is either equal or missing |
| `a_store_adds_up_the_reads_that_are_spread_over_a_repeat` | `a_store_gives_an_indel_that_is_asked_for_the_row_of_a_listed_one` |
| `reads_further_right_are_refused_if_a_corrected_sex_would_make_them_matter` | `reads_further_right_count_for_a_carrier_whose_sex_is_corrected` |
| `a_store_sees_the_reads_of_an_indel_in_a_window_beyond_its_regions` | `no_carrier_is_passed_over_whose_reads_show_an_indel_beyond_the_regions` |
| `reads_further_right_stop_no_night_unless_they_change_a_genotype` | `reads_further_right_stop_no_night` |
| `no_plan_genotypes_a_site_that_reads_show_further_right_even_in_the_next_window` | `a_repeat_that_goes_on_in_the_next_window_is_called_only_when_it_is_asked_for` |
| `a_listed_indel_is_not_denied_where_only_the_whole_cohort_shows_it_further_right` | a case of `a_listed_indel_is_not_denied_where_reads_show_it_further_right` |

## The key of a store

The key of a store of `--only-sites` at first had the sites' positions and not their repeats, so that no cohort would count its files again. A store of an earlier release, or one that was filled for other alleles at the same
positions, then lacked the reads that begin inside a repeat, and gave other likelihoods with status 0. No program can get those reads back from it.

The key now stands for just what is mapped, and only a job with `--genotypes` maps the repeats. So a list without an indel in a repeat, and any job without genotypes, keeps its store. The others make a new one.
