# A night advised removing an output that was removed

**Found by** the checker of nights, over simulated years.

**How it showed.** After a restore, a night said that the last output was lost and should be removed. It went on saying so after the removal.

**Cause.** The catalog remembers the last delivered version without its output, but the list of its samples is in the lost batch. The message did not tell the two cases apart.

**Fix.** If the output is gone, the message advises `--since none`.

**Test.** `a_night_does_not_advise_the_removal_of_an_output_that_is_removed`.
