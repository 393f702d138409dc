# A wait on another machine failed a sound job

**How it showed.** A job of equal copies was waiting for [its client's hashes](no-worker-has-the-clients-file.md). An operator ran `sluice wait` on another machine, and
the job failed ten seconds later. So it did if its owner ran that by mistake, and interrupted it at once.

**Cause.** One answer that a client lacks a file, from anyone who may cancel the job, started a timer that only a client with the file could stop.

**Fix.** Only the owner's word that she lacks a file counts, and only if she still says so after ten seconds.

**Test.** In `own_copies`: `an_operator_who_waits_on_another_machine_does_not_fail_the_job` and `a_wait_on_another_machine_that_is_interrupted_does_not_fail_the_job`.

**Attacked.** An independent check had an operator wait elsewhere for 30 s, through a change of leader, and killed a
wait of the owner's there after a second. The job committed once its owner waited on her own machine.

**Cost.** If the submitted file is gone and only an operator waits, the job fails after `--input-timeout` and not after ten seconds.

**Left.** An owner who keeps waiting on the wrong machine still fails her job, since that looks just like a file that has been replaced.
