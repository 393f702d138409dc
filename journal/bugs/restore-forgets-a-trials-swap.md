# A restore forgot the swap that a trial had shown

**How it showed.** An independent test of restores found it. A job with `--samples` and a sheet made a withdrawal be refused. After a restore the same withdrawal went by the header, and deleted the other person's upload.

**Cause.** The workers remembered recorded sheets and relabels, but no dispute.

**Fix.** They remember a sheet that newly contradicts a header as they do a relabel.

**Test.** `a_swap_that_a_trial_has_shown_is_still_in_doubt_after_a_restore`.
