# A job without a store counted the other copy of a rewritten file

An independent test of the nights' verdicts found it.

One of an adopted file's two copies was given new content. A job without a cohort store read the other copy, or reused its pileups, and committed the old counts without a word. A night failed, as it should.

Such a job looked only at the copies that it read, and took a failed read for damage.

It now has all holders look at their lists of stamps beside its maps, as a night does, and asks about the suspects by name (`job/cohort/other_copies.rs`). The commit awaits the answers, also of a holder that has come late.
Asking before the start would have been simpler, but would have put a round trip before every job, and missed those holders. A file whose copies have all changed is left to the maps, so that it can still be set aside.

A copy that has rotted or is cut short is still gone round, and so is one that gives errors, now with a warning. The first try also failed jobs for [a disk from an old image](old-copy-on-one-worker.md), whose text file was
only half written, since text has no end marker. So a shorter copy is now compared with as much of a sound one, and is gone round if it is just its beginning (`beginnings.rs`).
Any other write, also that of an older version, cannot be told from a correction. It fails the job until that copy is deleted, as it does a night.

It costs one `statx` for each copy in each job over a data set that has second copies. A holder whose disk hangs keeps the commit back until 30 s after the job's start. It was not timed.

`a_job_without_a_store_fails_if_one_of_two_copies_has_new_content` shows it.
