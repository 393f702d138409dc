# A copy that was rewritten during a first night became the file

**How it showed.** The only copy was replaced by other reads of the same length and time of writing. The job began it again, and committed the new reads.

**Cause.** Only the time of writing told a write from a `chmod`. A written copy also passed if the file merely had another copy, hashed or not.

**Fix.** A copy is also written if it has another inode, or lacks a chunk that a task has read. It then waits until a copy that was not written gives the
file its hash, and differs if there is none. A write in place that restores the time, and touches nothing that was read, still looks like a `chmod`. The job then counts one
whole content, as if the write had come before the listing.

**Test.** `a_copy_that_was_rewritten_counts_only_if_one_that_was_not_is_equal`, `a_copy_that_was_rewritten_is_told_from_one_that_was_only_touched`.

**Attacked.** An independent check rewrote copies in place while they were mapped. With both of two copies rewritten the job failed, and with one it
counted the other. The only copy, rewritten with its length and time kept, failed the job, also across a change of leader. **It did not if its worker
was restarted meanwhile.** The job then counted the new content, unmixed, with status 0. That [has since been
fixed](copy-rewritten-while-its-worker-restarts.md).

**Cost.** Restoring the only copy of a file from a backup, before it is hashed, now fails the job.
