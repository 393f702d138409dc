# A few unshifted reads stopped a night

**Found by** an independent review of [the refusal of unshifted reads](unshifted-reads-give-zeros.md).

**How it showed.** A sample had 40 reads with a listed deletion, and 3 that showed it further right. `--sites --genotypes` failed, though she is `1/1` either way.

**Cause.** The job looked only at the other spelling's counts.

**Fix.** The writer of the rows keeps the counts of a listed indel until it has passed the repeat. It adds a sample's reads at each spelling where they meet the thresholds, and fails only if her `GT` changes.
A night on a store has only sums, so it runs the same writer over the changed samples in each window that has such reads.

A limit on the stray reads' share of the depth would need no state. But 6 reads on each side of 30 are then `0/0`, and together `0/1`.

**Left.** The job still fails without looking in two cases. If the spelling lies in the next window, or in another piece of a divided one, another task may have the site's counts. And the cohort's thresholds can be met
by samples that a night does not read. Both would need a further exchange between tasks.

**Test.** `reads_further_right_stop_no_night_unless_they_change_a_genotype`. The plain model now says when the refusal is due and when it is not. `a_few_reads_further_right_pass_under_a_cohorts_threshold` is expected to fail.

**Cost.** A night reads the changed samples' pileups twice more in such a window. That was not timed.
