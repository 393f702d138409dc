# A background job failed unseen after its script had ended

**Found by.** An independent test of `stream`, and a review of its first fix.

**How it showed.** `sh -c 'tool &'` committed a short output with status 0 when `tool` failed. So did an outermost script that used `$$`, `exec` or an EXIT trap.

**Cause.** The job became a child of the sandbox's process 1, a bash, which drops the status of a child that it did not start. The first fix kept the outermost script alive
for its jobs. That cannot be done to an inner one, whose caller may feed the job, nor to one whose job watches for its end.

**Fix.** A small program now runs the command, and inherits its orphans (`jobs/src/stream/reaper.rs`). A shell that ends lists its jobs for it, and no longer waits.
A job often ends just as its shell does, and bash then takes the status and drops it. So the shell stops its jobs, judges those that have ended, and has them continued when it is gone.

Two other ways were not built. A seccomp filter could report each `exit`, but a signal can make a held call fail, and a crash makes no call. A pidfd tells a stranger's status only since Linux 6.15.

**Test.** `a_job_that_outlasts_its_script_is_judged` and `a_sound_job_may_outlast_its_script`.

**Cost.** Such jobs are stopped for some milliseconds. The build script compiles the program, and each sandbox gets a copy. [A few places](../watching-shells.md#what-is-not-seen) stay unseen.
