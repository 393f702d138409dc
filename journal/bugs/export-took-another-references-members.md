# An export carried the counts of another reference

**Found by** an independent test of how a store keeps a file's last counts.

**How it showed.** After a job with `--samples` and the earlier reference, an export failed and asked for archived files. An import of what it had written showed nothing lacking.

**Cause.** That job had reinstated its spares without becoming the store's own job. The export took the current members, and the options of the store's job.

**Fix.** An export takes a file's spare if that serves the store's own job and the current member does not.

**Test.** `an_export_has_the_counts_for_the_stores_own_reference_whichever_was_used_last`.
