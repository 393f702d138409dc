# The audit log called a read refused

**How it showed.** A `stream` job printed its input and failed. The log had no read. If the program also printed the engine's
sentence about folders that are not shared, the log said that the read was refused.

**Cause.** The read was logged only at the commit, and a refusal was recognized by searching the failure's text.

**Fix.** A refusal is a kind of failure of its own, `NotShared`. The read is proposed at the first report of a worker that can
say anything of the input, and so precedes the job's end in the log. A trace, which quotes failures, is not handed out until that
entry is committed. It costs one more entry for each job over shared files.

**Test.** `a_job_that_shows_its_input_and_fails_is_audited_as_a_read_whatever_it_prints`.
