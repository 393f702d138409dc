# A refused first night left its data set

**How it showed.** If the job of `run --adopt` was refused for its token or a full queue, its data set stayed, and the
command that the refusal asked for was then refused for good.

**Cause.** The command made two requests, and tried to undo the first if the second failed.

**Fix.** It makes one. The leader judges the job as if the data set were there, and the beginning of the adoption and the
submission are one entry of the log, which takes effect whole or not at all.

**Test.** `a_job_that_is_refused_for_its_token_leaves_no_data_set` and
`a_job_and_the_data_set_that_it_adopts_come_together_or_not_at_all`. Half of the simulator's first nights ask in this way,
and the torture test no longer excuses a data set of a refused job.

**Attacked.** An independent check had a first night refused for its ten million reducers, and another for a used token while the leader was killed.
Neither left its data set.

**Cost.** The client is shorter.
