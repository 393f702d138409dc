# A background command that failed at once now and then went unseen

**How it showed.** In an independent test of the watched shells, `tool >g & wait; cat g` committed an empty output. One of 600 runs of such mappers did so on a busy machine.

**Cause.** The trap looked for a new job under `%+`. Bash does not give that name to a job that has already ended, which happened in 4 of 3,000 runs of plain bash.

**Fix.** The trap looks through all jobs.

**Test.** `stream_shells::a_job_that_never_was_the_current_one_is_judged`.

**Cost.** Starting a job takes longer while many others run.
