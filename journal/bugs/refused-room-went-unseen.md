# A `stream` job committed after its disk had refused room

**How it showed.** An independent test of `stream` had `awk` call a tool that asked for 300 MB on a disk of 200 MB. The job committed an empty output.

**Cause.** Two guards had been deleted in the belief that `errexit` covered them. It does not reach a caller in another language.

**Fix.** Both are back. A large `fallocate` is compared with the free room, and a report of a lack of room on standard error spoils the try.

**Test.** `stream_shells::a_script_that_goes_on_after_a_reported_lack_of_room_gives_no_answer` and `a_refused_allocation_fails_the_job_although_nothing_reports_it`.

**Cost.** A job fails if its program reports a lack of room in every try and copes with it, or if a signal interrupts a held `fallocate` in every try.
