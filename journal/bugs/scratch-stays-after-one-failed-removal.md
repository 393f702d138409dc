# A job's scratch files stayed after one failed removal

**How it showed.** An independent tester of the core found it. A worker's disk gave errors just as a job was cancelled, and the job's map output stayed until the worker restarted.

**Cause.** The worker tried once.

**Fix.** It tries again, at growing intervals, for about an hour. A blob whose deletion fails still stays until a restart, since its id may be in use again by the next try.

**Test.** `a_folder_that_could_not_be_removed_goes_when_the_fault_has_passed`.

**Attack.** Another independent tester kept 300 folders from being removed. They were gone within 35 s of the fault's end, and so were their threads.

**Cost.** A sleeping thread for each such folder.
