# A lazy adoption mapped most of its input again after short slowdowns

**How it showed.** An independent test on 240 machines found it. Without any fault, `run --adopt` mapped 800 GB of 1.29 TB twice, and took 158 s where the adopted files take 50.

**Cause.** Each file was tied to one copy, and a slow worker was helped by beginning its files again on their other holders. That discarded every map output with a split of such a file. The other files' splits went back to the slow worker, which caused more restarts.

**Fix.** [All holders share a file](../sharing-unproved-copies.md), and the job commits once every copy that it has read is proved. Nothing is begun again for speed.

**Test.** `no_sound_work_is_undone_and_each_copy_is_read_once_beside_the_maps`, and `no_job_commits_on_copies_that_differ_though_their_holder_gives_no_proof`.
