# A disk that refused writes for a while kept a withdrawn person's data

**Found by** an independent test of the operator's tools.

**How it showed.** A worker's only disk was read-only during a withdrawal. It then worked again, the store showed nothing to erase, and her upload and pileups were still on it.

**Cause.** An unlink that failed was logged and forgotten. Only a disk that had been given up was listed again, and the last disk never is.

**Fix.** Every unlink of a blob or a kept run goes through one function. One that fails is repeated each second in which the disk works, unless the file has been replaced or stored again. A restart lists the disk anyway.

**Test.** `an_unlink_that_fails_is_repeated_unless_the_blob_is_stored_again` in the store. It calls the new function, so it was not run on the old code. The tester's script failed before the fix.

A review of the fix found that the store showed nothing to erase while such unlinks were owed. A disk that refuses their repeat now counts as failed.
