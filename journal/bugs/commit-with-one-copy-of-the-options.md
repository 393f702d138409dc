# A job committed while its large options were on one machine

**How it showed.** An independent tester of the core found it. One of the two holders of a job's options died shortly before the commit. The part got its second copy on
a third worker, and the job committed. The other holder was then lost, and the output could never be fetched.

**Cause.** The commit asked for two copies of each part, and for none of the attachments. Repair would have copied those, but only after 5 s, and in its turn.

**Fix.** A job commits only when its attachments are on as many machines as its parts. While they are not, their broadcast goes on after the maps, and the status says so.
If no holder is left, the job waits for `--input-timeout`, as it did at any earlier step.

**Test.** `a_job_commits_only_when_its_attachment_is_on_two_machines`.

**Attack.** Another independent tester ran 883 jobs with attachments through 110 faults, and all were right and could be fetched. A held commit went on when room or a holder
returned, and failed with its reason when the last copy was lost. With no room anywhere, it gave up after 155 s, where the timeout was 10 s.

**Cost.** After such a loss, the commit waits for one more transfer.
