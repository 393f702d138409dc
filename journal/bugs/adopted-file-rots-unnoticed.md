# An adopted file that rotted was counted as it was

**How it showed.** One bit of an adopted text file changed without its `ctime`, and a job gave a wrong count with status 0.

**Cause.** Reads of adopted files were never compared with the hash in the catalog.

**Fix.** The pass that hashes a file now leaves the hashes of its chunks on the worker's disk (`worker/src/chunk_hashes.rs`). Maps and remote ranges read whole
chunks and check each, in every format. After a mismatch, or if the hashes are missing, the file is hashed again, and a copy that differs is lost. A
chunk of an unproved copy must be the same each time that it is read.

**Test.** `a_copy_that_has_rotted_is_never_counted`, `damaged_or_missing_hashes_of_chunks_cost_only_time`.

**Attacked.** An independent check changed one base near the end of an adopted SAM file through a mapping, so that its `ctime` stayed. It deleted that
worker's hashes of chunks, restarted the worker, and kept the other holder down. The job waited and named the file, and gave one machine's rows once
the good holder was back.

**Cost.** BLAKE3 over every byte that is read, up to 64 KiB more at each end of a read, and 0.05% of the files on disk. The first job after an upgrade reads each copy that it uses twice.
