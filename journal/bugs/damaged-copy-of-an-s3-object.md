# A damaged copy of a reference on S3 gave false variants

An independent tester of the clients found it.

**How it showed.** After a run with `--reference s3://...`, one byte of the copy in `~/.cache/sluice/s3` was changed. Every later run
counted against the wrong base, and ended with status 0. The same held for any other option that names a file.

**Cause.** A cached copy was used if it had the object's length.

**Fix.** The client hashes an object as it downloads it, and keeps the hash beside the copy. Each command checks the copy against that
hash, and downloads the object again if they differ, or if either is missing or cannot be read.

**Test.** `a_damaged_copy_of_an_object_is_downloaded_again_and_a_sound_one_is_not`.

**Attack.** Another independent tester cut, lengthened, altered and removed the copy, and emptied, zeroed and removed its hash. Every answer was right.
A cache that an earlier build filled must be writable for one run.

**Cost.** Each `run`, `submit` or `plan` reads and hashes the copies that it uses, on all cores. For a human reference that is 3 GB; the time was
not measured. A copy that an earlier build made has no hash, and is downloaded once more.
