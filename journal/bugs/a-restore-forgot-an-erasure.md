# A restore forgot an erasure that a worker had missed

**Found by** an independent test of the operator's tools.

**How it showed.** The worker returned after the restore of a later backup, and kept her pileups in its trash.

**Cause.** A restore forgot all removed blobs, since a lost history may have confirmed an upload again.

**Fix.** It keeps those of stores, which no history can confirm again.

**Test.** `a_restore_does_not_forget_what_a_store_has_erased`.
