# Only the last 256 jobs were told that a copy differs

**How it showed.** An independent check found this limit in the documents, though every committed job is promised the warning.

**Cause.** Each file lists its readers, and so must bound that list.

**Fix.** A job that is pushed out of such a list keeps one mark for the whole data set, in its own record. If a file with a full list turns out to
have copies that differ, the marked jobs are told that they may have read either. A second reader found that a copy which was written before it was hashed
still passed for unread once its readers had been pushed out. With a full list, every copy now counts as read.

**Test.** `every_job_is_told_of_a_copy_that_differs_however_many_have_read_the_file` and
`a_job_is_told_that_its_copy_was_written_however_many_have_since_read_another`.

**Cost.** 33 bytes for such a job. It can be warned of a file that was added after it ran. A report still names ten files at most.
Once 256 jobs have read a file, a copy that is written before it is hashed counts as differing even if none of them read it.
At first that rule also changed how a log of version 4 replayed, so that schedulers with different snapshots could disagree about a copy. It now holds only for hashes
that come with a file's id, which those logs lack (`a_log_of_version_4_with_a_full_list_of_readers_replays_as_it_did`).
