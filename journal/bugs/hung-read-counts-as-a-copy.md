# A copy whose reading hung was still counted

**How it showed.** A copy was replaced by a FIFO, which plays a disk that never answers. A download hung on it, and
the leader called that worker sick for a while. Four minutes later the copy still counted, and no other had been made.

**Cause.** A worker left the cluster only if a read of its scrub hung. The scrub rests for an hour between its passes,
and may take days to reach one file.

**Fix.** The store notes which reads of blobs are under way. A copy whose read has waited for 150 s has failed it, and is made
anew (`store/src/damaged.rs`). It counts again if it reads well once that read has ended. The loss wakes the scrub, so the
worker leaves if its whole disk hangs.

A task reads in a process of its own, and is overtaken and stopped if it hangs. So a worker that has been idle for ten seconds
reads the blobs of its stopped tasks itself (`worker/src/scrub.rs`).

**An independent attempt to break the fix** found two faults in its first form, which took the whole worker out of the cluster.
That worker had the last copy of another data set, which could be read before the fix, and after it could not until the worker was
restarted. And a copy on which only a task had hung still counted three minutes later. Both are mended as above. Workers that
were paused for 170 s during a download all came back with their copies.

**Test.** `a_copy_does_not_count_while_a_read_of_it_hangs_but_its_neighbour_does` and
`the_worker_itself_reads_the_blob_of_a_task_that_was_stopped`. With real processes, a last copy stopped counting after 155 s,
its neighbour could still be read, and it was copied within seconds of the read's end. When all of a worker's copies hung under a job,
the first was made anew 156 s after the job, and the worker left after 311 s. Sound blobs that were to be repaired in one transfer with a hung
last copy had their second copies after 250 s. Before the fix they had none after 330 s.

**Cost.** Each read of a blob takes a lock twice. The blobs of a task that was overtaken or cancelled are read once more, at up to
8 MB/s and only while their worker is idle.

**Left.** A worker that is never idle leaves a task's hung read to its scrub. If the scrub is the first to meet a single file that
hangs, the whole worker stays away, as before.
