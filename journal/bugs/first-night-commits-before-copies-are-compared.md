# A first night committed before its copies were compared

**How it showed.** `run --adopt` counted one of two differing copies and ended with status 0, although both holders were up.

**Cause.** Second copies were hashed only by idle workers, and no job waited for that.

**Fix.** Once its input is mapped, a job has the living holders hash their copies at once, and does not commit before the hashes are in the catalog
(`job/input/comparison.rs`). It also waits for listings that are on their way, and a new leader waits for the workers to find it. A holder that is
down, or makes no progress for 30 seconds, is not waited for, and the report names its copies.

An independent check found that a holder was given up at the instant at which its connection broke, and that one without tasks was not asked again when it
came back. It now has 3 seconds, and is asked again.

**Test.** `a_job_gives_a_holder_whose_connection_has_broken_time_to_come_back`, `a_job_gives_up_on_a_living_holder_that_makes_no_progress_and_names_its_copy`,
`a_first_night_compares_the_copies_of_living_workers_before_it_commits`, `a_job_does_not_wait_for_a_dead_holder_and_names_its_copy`.

**Attacked.** An independent check changed one byte in the middle of one of three copies. In one first night the leader was killed after 0.7 s. In
another the odd copy's holder was frozen for the first 8 s, and in a third it started 8 s late and was at once restarted. Each job failed, named the
file and two holders, and left no output.

**Cost.** A first night reads every copy before it commits, not just one. With `sluice-lab bench first-night --workers 12 --slots 3 --size 36MB
--samples 18 --map-time 3s --port-rate 2Mbit`, on a very busy host, the output was delivered after 9.1 and 9.4 s, against 4.1 and 4.0 s before. The last copy
was compared after 9.4 and 9.6 s, against 7.3 and 7.1 s. Reads until then rose from 2.1 to 2.5 times the input, as small splits now read whole chunks.
