# A job did without the only worker that could read its input

**How it showed.** An independent attempt to break [the fix for silent disks](disk-dies-under-a-flush.md) gave the mount to one simulated worker
of eight. Its stage maps were sound, but took over 10 s. The job shunned it, and failed after an `--input-timeout` of a minute.

**Cause.** Shared input was taken to be readable by the other workers, and the verdict stood for a minute or more, whatever came of it.

**Fix.** As soon as the job has to wait for something that no other worker is working round, it takes back the workers that it avoids for their silence.

**Test.** `a_job_goes_back_to_a_silent_worker_if_no_other_can_do_its_work` in `sim`.

**Cost.** That worker maps its input again, three times at most. During an outage, a worker whose disk is really dead is taken back too.
