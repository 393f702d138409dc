# A whole output with new options hid a withdrawal from the changes

**Found by** `checker.nights --mornings`, in one of six runs.

**How it showed.** A user had changes, then a whole output with other options, and then changes with those. A person who had left before the whole output was never listed as withdrawn.

**Cause.** A whole output was a sound start for any options that had no changes yet.

**Fix.** If its user has had changes of another cohort, the night is refused and asks for `--since`. The judge and the plain model count that as a cause for asking. Neither requires the question, and both excuse it between equal cohorts, so they are weaker than the rule. A review of the fix found an unconfirmed delivery that it misses, and a needless refusal. Both are known issues.

**Test.** That check, which shows it only in some runs.
