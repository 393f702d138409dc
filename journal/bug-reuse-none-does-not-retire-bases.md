# `--reuse none` did not retire older bases

**How it showed.** After a check with `--reuse none`, a job with other thresholds, or any job once the check's output was removed,
built on a stale base again.

**Cause.** The check was recorded only in its own output, and was met only within one series.

**Fix.** The leader commits `Change::Reread` with the files' keys before the job's end. Each kept run names its job, and neither a
run nor a base's file is used if its job was submitted before that, unless it is the check itself. This also covers other users'
bases, an operator's runs in an analyst's jobs, and workers that were down.

**Test.** `bases::reading_a_file_afresh_retires_every_older_base_and_the_pileups_of_a_worker_that_is_down`, and the test in
`meta/rereads.rs`.

**Attacked.** An independent check made two bases of an upload, ran `--reuse none` with another threshold, removed that job's output, and restarted
all three schedulers together. The next job with the first threshold reported no base. No file was changed, so this shows only that the older bases
stayed retired.

**Cost.** A new entry of the log, and about 1 MB of metadata for each user at most. Beyond 50,000 files a check retires all that
its user could retire.
