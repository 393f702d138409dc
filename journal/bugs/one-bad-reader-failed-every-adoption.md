# One worker's wrong clock failed every adoption from S3

**Found by.** An independent test, whose S3 refused one worker of four as Amazon does for a wrong clock.

**How it showed.** Each `data adopt` of the prefix failed, though a job over the same URL succeeded.

**Cause.** An adoption went on without a worker whose answer was an error only if that was compute-only.

**Fix.** An adoption that needs no roll call does without any worker that fails to list or to hash, if the others have found every file on shared storage. That condition keeps an error from hiding the files of a folder that is not really shared.
A file that fails its readers in more than eight rounds fails the adoption with its error. A lazy adoption with `--shared` fails only once all workers that it has asked have answered.

**Cost.** A file that nobody can read is tried by several workers before it is reported.

**Test.** `an_adoption_from_shared_storage_fails_only_if_no_reader_can_stand_in`.
