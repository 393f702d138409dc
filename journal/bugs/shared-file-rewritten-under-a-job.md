# A file that was rewritten under a job gave a mixture

**How it showed.** `cp -p` of a file with the same length and time under a running job gave half of each, with status 0.

**Cause.** Workers, and the runner for one machine, compared only the length and the time of writing.

**Fix.** A worker compares the inode and the `ctime` with what it first saw in that job (`worker/src/sightings.rs`). One that
first opens the file after the change refuses a `ctime` that differs from the listed one and is later than the job's beginning,
which the leader gives as an age. No `ctime` of one machine has to equal another's. Files that differ between machines from the
start have [a page of their own](different-files-at-one-path.md).

**Test.** `input_that_is_rewritten_between_two_maps_is_fatal_though_it_keeps_its_length_and_time`, and the tests in `sightings.rs`
and `local/files.rs`.

**Attacked.** An independent check killed all three workers in the middle of a job, so that none remembered the file, rewrote it in place with its
length and time, and started them 3 s later. It did so again with the leader killed too. Both jobs failed with "has changed since it was listed", and
left no output.

**Cost.** A `chmod` or a new hard link during a job fails it. A worker whose own copy was made after the job began does not read
it, and [leaves the file to the others](late-copies-fail-a-job.md).
