# Knowing what was read

An independent check got three wrong answers with exit status 0. In each, Sluice took a name for the
content behind it.

1. A job's token was bound to the *name* of its data set. Replace the data set, repeat the run, and
   the old counts came back. An adoption's token was bound to nothing.
2. Blob ids came from the Raft term. With all schedulers rolled back, a term and its ids recurred. A
   returning worker's old blobs passed for a new data set's, and the rest were deleted as garbage.
3. Adopted files counted as copies if their first and last 4 KiB agreed.

Each now has a test with real processes, in `crates/sluice/tests/end_to_end/integrity.rs`.

## One hash for everything

A mapper reads a few megabytes of a 256 MiB block, so one hash over the block cannot check its read.
The content hash is a Merkle tree of two levels: BLAKE3 over each 64 KiB chunk, then over those
hashes. The catalog holds the root, and a blob's file ends with its chunk hashes, which are 0.05% of
it. The same function hashes whole files, so `DataFile::identity` is the same whether a file was
uploaded, with any block size, or adopted.

We considered keeping the CRCs and comparing only a hash stored in the blob's trailer. That is
cheaper, but no byte that is read would be tied to the catalog by more than 32 bits.

The client hashes an upload before it sends it. The alternative was for the first worker to report
each hash. That saves a pass over the files, but a new leader would have to collect the hashes of a
resumed upload again, and a repeated `data put` could not be compared by content.

## Ids that survive a rollback

Nothing on a rolled-back disk says that it is old, so new ids must come from outside it.

| option | why not |
|---|---|
| Ask the workers for their highest id | The worker that matters is the one that is down. Clients remember job ids too. |
| The wall clock | The guarantees allow wall clocks to do anything. |
| Random ids, or a jump at every election | Job numbers would be long from the first failover on, and ids would be unique only by chance even in ordinary use. |
| **A random jump at each cold start** | Chosen. |

A rollback of committed state needs a moment at which no scheduler runs, because one that restarts
catches up with those that run. Each member knows a term since which some member has always run, and
passes it to peers that rejoin. If the log has no `ColdStart` since that term, the leader commits one
before it serves. It picks one of 10^8 gaps of job numbers, and an offset of 63 bits for other ids.
"Never" thus means about once in 10^8 rollbacks for a job id, and far less often for a blob id,
where the hash is a second defence.

## What may be deleted

Our first idea was to log a high-water mark of ids, and to delete unknown blobs below it. That
destroys an upload that was under way at the time of the backup and confirmed afterwards. The rule
is now the reverse: a leader deletes a blob only if it can account for it. Its id was issued since
the latest cold start, or its data set was removed, or a running job claimed it as a part. All other
blobs stay where they are and are counted in `sluice nodes`. Leaving them in place means that
restoring a newer catalog brings them back with no further step.

The price is that a power cut leaves some garbage for `sluice admin purge`. It cannot be told from a
rollback. The torture test's audit therefore purges in runs that killed every process at once.

## Adopted files that change later

Hashing every read of an adopted file would need its chunk hashes stored on each worker, and would
cost the nightly job CPU time on every byte. Instead the catalog records `ctime`, which no program
can set back. If it has moved, the worker hashes the file again, once, and fails the job only if the
content differs. Silent damage on the disk was left to the file format's own checksums.
That [gave a wrong count](bugs/adopted-file-rots-unnoticed.md), so every read is now hashed after all.

A shared file's `ctime` is part of a job's token, but workers do not compare it, because sites do
put equal copies at one path on every machine.
