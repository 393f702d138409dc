# One version of a file, and equal inputs

**The problem.** Two workers held one BAM file at `disk1/A.bam` and `disk2/A.bam`. The adoption had both hashes, saw that they were equal, and
made two files of them, so that `variants` reported a depth of 8 for 4 reads. A copy beside its original did the same, and so did one file that was
also given through an overlay. The rule had been that equal content proves nothing. For logs that is true, and for reads it never is.

Behind that lay a second problem. "Is this the same file?" had been answered once for each bug, by witnesses, a referee, originals, twins, sightings
and a log of reads, with five messages and their own timeouts. They still left a job that needed its client until the commit, a client
that cancelled a sound job, a source that was counted beside its upload if the client died, and a first night that counted a rewritten copy.

## The rules

1. A file is read in one version: against its hash, or only while its stamp stands.
2. `variants` and `kmers` refuse equal content. Every job refuses one file that is given twice.

[`file_version.rs`](../crates/protocol/src/file_version.rs) says how. The first rule breaks a promise, that a `chmod` during a first night costs only time.
We had [shown](bugs/copy-rewritten-while-its-worker-restarts.md) that nothing tells it from a write, and had then accepted both. Now both are refused, unless an
untouched copy vouches for the content. A file that was adopted with `--trust-copies` is lost to its data set in the same way.

## When the client hashes

None of these was timed. They differ in what they read, which can be counted.

| Option | Why not |
|---|---|
| Always. | A night of 60 TB would pass through one machine. |
| When the job finds that it must, as before. | The job then needs its client, and the hashes were not replicated. |
| Whenever its file system is not a network one. | A cluster on one machine would read all input once more in the client and once in each worker. Workers with local copies of a network folder would still fail. |
| When the workers say that they have other files. | We chose this. It costs one round trip for each submission. |

The answer is only advice, so it can rest on a sample of the paths and of the workers. One odd worker among hundreds is left out of the job, since
a hash would make every worker read every file that it maps a part of.

We first meant to store the hash in place of the stamp. But whether a file is hashed depends on who is up, and a repeat with the same token would then
have been another request. So the hash is beside the stamp, and is left out of the job's fingerprint and of the key of its pileups.

We also meant to let a worker skip the hash where it has the very file. That fails for a file with a writer's mapping: once the writer has closed it, a
late worker sees nothing suspicious, and reads other bytes than an early one did.

## Who compares files without hashes

The plan was that the client would, and that the leader would pin the versions of the data sets that it had checked. That does nothing for
`--trust-copies`, for S3 or for a data set that is still growing, and each would have needed its own guard. Workers can read all of those, so the
job asks them, and the race between the client's check and the submission is gone with the check. The price is that such a job is accepted and
then fails, where a refusal would be kinder.

Only files of one length are read, and only their first 64 KiB unless those are equal. Other jobs than these two read nothing, unless a file has the length and the inode of an
upload's source.

## Files without reads

Two empty lanes have equal headers and nothing else. The leader knows no format, and a further method of every job would have to parse
each. But a file that gives no records cannot change a count, whatever the reason. So small equal files fail the job only when two of them have given records, and
those over 16 MiB are refused at once.

## What it did not gain

We expected to delete about 1,300 lines. The referee, the witnesses and the originals were replaced by almost nothing, but comparing content on a cluster and
asking the workers before a submission are new, and took back most of that: the product is only about 300 lines shorter.

A worker that joins late with copies of its own now idles in a job whose client did not hash, where it used to help after a comparison.
