# Counts of a damaged copy were kept under the sound file's hash

**How it showed.** One job read a silently damaged adopted copy. Restoring the copy, or uploading the sound file, still gave its
counts.

**Cause.** Reads of an adopted copy were filed under the catalog's hash, though nothing had checked them.

**Fix.** Every read of a hashed copy is now checked against that hash, so no such run is made. Besides, an upload's keys are never
those of an adopted file.

**Test.** `the_hash_that_an_upload_claims_leads_to_no_other_files_key`, and the tests of copies that rot.

**Attacked.** An independent check let a job meet an adopted copy that had been changed without its `ctime`, on a worker whose hashes of chunks were
deleted. It then put the byte back in place and restarted that worker as the only holder. A job with another threshold gave the sound rows, and so did
an upload of the sound file.

**Cost.** See the checking of reads. Older pileups and bases are not used.
