# Copies that were known to differ only gave a warning

**Found by** a review of the promises.

**How it showed.** A late or trusted copy had other content. Jobs went on with whichever had been hashed.

**Cause.** Such a copy was left out by design, though nothing says which version its owner means.

**Fix.** It stops jobs again, until the file is adopted anew. A job that cannot read a trusted copy has it hashed before the commit, and fails if it differs.

**Test.** `copies_that_turn_out_to_differ_are_reported_with_the_job_that_read_one`, `a_copy_on_a_late_disk_that_differs_stops_jobs_until_the_owner_has_chosen`, `a_trusted_copy_that_differs_is_never_counted_and_stops_jobs_once_it_is_found`.
