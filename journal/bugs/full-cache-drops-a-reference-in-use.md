# A full cache dropped the reference that a command had just found

**Found by** a review of a test that had failed once, and whose message was lost. This is the only cause found that fits it.

**How it showed.** With 256 newer files in the cache, `cohort init` beside another command often failed with "the reference is not in this machine's cache".
`cohort add` failed on its own if the FASTA file was gone, since its own note pushed the reference out. A repeat passed.

**Cause.** A use renews a file's time only once an hour, so a file that had just been found could still be the oldest.

**Fix.** The limit on the number of files spares those of the last two hours. The limit on bytes holds as before.

**Test.** `a_full_cache_keeps_the_reference_that_a_command_has_just_found`, in `end_to_end/reference.rs`.
