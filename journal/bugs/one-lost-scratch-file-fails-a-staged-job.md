# One deleted scratch file failed a job

**How it showed.** The inbox of one worker was deleted, and the job failed with "stage 1 failed 40 times".

**Cause.** The worker went on writing to the deleted file, the leader never blamed the receiver of a broadcast, and each
loss counted against the stage. An executor likewise kept a folder that was gone.

**Fix.** Lost segments are the machine's fault and cost no try. The receiver is blamed. The worker starts a new inbox,
and an executor opens the job afresh.

**Test.** `what_comes_after_the_file_was_deleted_can_be_read` and `a_job_outlives_the_loss_of_all_scratch_files`.

**Attacked.** An independent check cut every scratch file of all four workers to half its length, four times 5 s apart, under a `variants` job in two
stages and four waves. The job committed one machine's output 17 s after the last time.

**Cost.** One `stat` for each segment received and for each call of an executor.
