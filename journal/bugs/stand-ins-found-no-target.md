# A former holder, or the last rack, got no stand-in

**Found by** an independent test of the promises about copies.

**How it showed.** On three workers whose disks were replaced in turn, a file stayed at one copy. So it did while only one of two racks was up.

**Cause.** Stand-ins had their own choice of target, which left out every worker that had ever had the file, and every machine in the same rack.

**Fix.** They use repair's choice. A job reads the stand-in on a worker that has both.

**Test.** `a_holder_that_returns_empty_takes_a_stand_in_and_jobs_read_it_there` and `the_last_rack_takes_a_stand_in_and_another_rack_does_when_it_is_back` in `sim`.

**Cost.** None.
