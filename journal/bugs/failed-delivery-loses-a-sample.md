# Two ways in which a failed delivery lost a sample

**Found by** two independent tests of the deliveries.

**How it showed.** A night added a sample, and its delivery failed. The next had `--reuse none` and a dropped file, and she was in no `changes.tsv`.
Or a failed delivery was repeated after a night with `--since` had undone it, and withdrew a present sample.

**Cause.** A file that is read again gets a new member, so the failed night's seemed undone and entered the baseline, where it made her look unchanged. And a delivery that had begun was never checked again,
though only a night without `--since` allows for it.

**Fix.** A member is undone only if its file is gone. A repeat is checked against the later nights that had `--since`.

**Test.** `a_recount_loses_no_sample_of_a_failed_delivery` and the test after it.

**Cost.** If such a file is read again under another sheet, the night asks for `--since`.
