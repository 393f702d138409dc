# `--reuse none` did not retire older bases

**How it showed.** After a check with `--reuse none`, a job with other thresholds, or any job once the check's output was removed,
built on a stale base again.

**Cause.** The check was recorded only in its own output, and was met only within one series.

**Fix.** The leader commits `Change::Reread` with the files' keys before the job's end. Each kept run names its job, and neither a
run nor a base's file is used if its job was submitted before that, unless it is the check itself. This also covers other users'
bases, an operator's runs in an analyst's jobs, and workers that were down.

**Test.** `bases::reading_a_file_afresh_retires_every_older_base_and_the_pileups_of_a_worker_that_is_down`, and the test in
`meta/rereads.rs`.

**Attacked.** An independent check changed a file behind its kept pileups and three bases, by writing into the image of its mounted disk, so that its `ctime` stayed.
Jobs then gave the old counts, both from a base and from the pileups alone. It killed a worker that had pileups, ran `--reuse none` with another threshold, and removed that job's
output. Then it put back every worker's old `kept` folder, and restarted all nodes. The next job reused nothing. It gave the new counts, and so did three more, with
`--reuse pileups`, with another threshold and after a failover.

**Cost.** A new entry of the log, and about 1 MB of metadata for each user at most. Beyond 50,000 files a check retires all that
its user could retire.
