# A whole output with new options hid a withdrawal from the changes

**Found by** `checker.nights --mornings`, in one of six runs.

**How it showed.** A user had changes, then a whole output with other options, and then changes with those. A person who had left before the whole output was never listed as withdrawn.

**Cause.** A whole output was a sound start for any options that had no changes yet.

**Fix.** If its user may have had changes of another cohort, confirmed or not, the night counts from those. A first fix refused instead. A review found an unconfirmed delivery that it missed, and a needless refusal.
First changes also heed the last whole output with any other options, and ask for `--since` if they may undo some of it. An independent test of the deliveries had seen them start from nothing.

**Test.** The three tests in `adding_up.rs` whose names have `other_options`. The plain model and the simulator now fail a night that hides a change, and they and the judge fail a question between equal cohorts.

**Cost.** Such a night delivers again the samples that the whole output had gained. It needs the earlier changes' output if those had other filters.
