# One job that expanded its input had all large jobs of its kind refused

**How it showed.** An independent tester of the core found it. After a small `stream` job that wrote eight lines for each, a large one that only counts lines was
refused for want of disk on an idle cluster. A refused job is never measured, so repeating it did not help.

**Cause.** Admission took the ratios of the newest job of the kind, whatever its options were.

**Fix.** A job is refused only if it also would not fit by the newest job with the same options, or by its own guess if there is none.

**Test.** `a_job_with_other_options_does_not_have_one_refused_that_would_fit`.

**Attack.** Another independent tester found that all options of over 8 KiB counted as the same. A job with such options, and no series, is now refused only if its own guess agrees too.
That tester's script shows it; the suites have no test of that case.

**Cost.** A job with new options whose own guess is too low is now let in, and waits for room.
