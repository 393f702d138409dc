# The upload of a reference was given up for good

**How it showed.** The second machine came late, and `sluice run` never uploaded the reference.

**Cause.** Three failed uploads, for any reason, ended all tries.

**Fix.** The client tries for as long as it waits, with pauses of up to 16 s. It keeps the packed copy open, in case
its cache is deleted.

**Test.** `its_upload_is_tried_until_it_succeeds` and `a_run_uploads_it_though_its_cache_has_been_deleted`.

**Attacked.** An independent check started `run` with one of three workers up. Over two minutes it deleted the client's cache, overwrote the FASTA
file, changed the leader twice, and killed and emptied that worker. When all three were started, the job gave the output of the first reference.

**Cost.** None.
