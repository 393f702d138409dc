# Two short outages during one long split counted as one

**How it showed.** With a timeout of 12 s and a split of 25 s, an independent check hid the input twice for 3 s, 16 s apart. The job
"gave up after 12s", and in between its status said that it was waiting.

**Cause.** The wait for unreadable input ended only when some split had been mapped to its end.

**Fix.** A task that has run without a failure for half of the timeout, but for 5 to 30 s, sets the clocks of such waits back. That
is allowed eight times without progress, so that a split which always fails near its end is not tried for ever.

**Test.** `two_outages_during_one_long_split_do_not_count_as_one` and
`a_long_split_that_always_ends_in_a_read_error_is_not_tried_for_ever` in `sim`.

**Cost.** A job whose long split can never be read to its end fails some tries later.
