# A monitor could read data in the reason for a failure

**How it showed.** An independent check asked as a monitor for the status of a failed `stream` job. It had the end of the program's standard
error, and so the data that the program had printed there.

**Cause.** Monitors were given the same status as the job's owner, although a failure may quote the input.

**Fix.** For a caller who may not read the job, the leader replaces the reason for a failure, the warnings and the faults of the trace with a
fixed sentence. The status, the list of jobs, the report and the HTTP API all get them from there.

**Test.** `a_monitor_is_not_told_what_a_failed_program_has_printed` in `sluice`.

**Cost.** A monitor sees that a job has failed, and must ask its owner or an operator why.

**Left.** A monitor still sees a job's counters, and the names of files that it waits for or whose copies differ.
