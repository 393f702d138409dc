# The workers deliver the output

## The problem

After the commit, the whole output left through the client's one port, and the client joined and
indexed it. On `congested`, commit `0f80847` committed after 68.4 s and had delivered after 115.8 s.
For 1,200 genomes the output is about 230 GB, which is 31 minutes at 1 Gbit/s, and Parquet was made
on one thread of the client.

## The options

| option | verdict |
|---|---|
| Reducers write to `-o` as they reduce | A part's offset is not known until all parts before it exist, and a part can still be made again. It could not be repeated after a full disk. Not built. |
| The leader owns the delivery, in its log | It would outlive the client, but the files would belong to the workers' user, and the analyst's rights on S3 would have to be stored. Not built. |
| **The client stages and publishes, and the holders fill** | Chosen. The leader only picks a holder for each task, and logs nothing but the audit entry. |

Every task writes the same bytes to the same place, so a lost, slow or paused try needs no fencing:
the other holder simply does it too. If both fail, the client downloads that part and runs the same
function. The old way of delivering is therefore not a second path, only the last resort of this one.

**Permissions.** Workers do not run as the analyst. Letting them create files would have made the
output theirs, and let any analyst write wherever they can. Instead the client creates the files,
under a secret name, and a worker writes only to a file that is open to everyone. On S3 a ticket,
which the client puts into the bucket under a secret name, plays the same part.

**The index.** (Parts have since become [compact](compact-parts.md), and are indexed as they are
rendered.) We first meant each part to carry its piece of the index as a footer. But a holder
reads the part anyway to copy it, and can index it in the same pass. So parts are unchanged. A
region is found by bisection on the BGZF blocks, which needs no index either.

**S3 wants chunks of at least 5 MiB,** and parts can be any size. The file is cut on a fixed grid. A
holder uploads the chunks that lie within its part, and stores the ragged ends as small objects,
which a second round joins. That moves up to about one chunk per part three times. (The grid has
since [gone](compact-parts.md#s3).)

**Downloads and exports keep their own loops in the leader.** Both go through a blob's holders, and we
looked at sharing that. But a download's loop is 25 lines, which ask the slot table for a sender and
retry until the client has the blob. An export counts threads, runs second tries and gives a part up
after each holder has failed once. They would share the lookup of the holders and nothing else.

## Measured

All on a 32-core machine that was busy with other work (load 37 to 54), with a local disk as the
shared storage.

`congested`, seed 1, TLS, 27.6 MB in 120 and 124 parts, both answers correct:

| `wall_s` | `delivered_s` | ratio |
|---|---|---|
| 31.36 | 31.50 | 1.004 |
| 30.95 | 31.12 | 1.005 |

The lab's shared storage is not behind its switch. If it were, these bytes would need at least
27.6 MB / (12 × 625 kB/s) = 3.7 s, which is a ratio of 1.12; that is arithmetic, not a measurement.

The client of `sluice fetch`, with four workers of two threads, single runs:

| output | written by the workers | with `--download` |
|---|---|---|
| VCF, 8.9 MB | 0.017 CPU s, 16 MB | 0.18 CPU s, 25 MB |
| VCF, 111 MB | 0.022 CPU s, 17 MB | 1.24 CPU s, 51 MB |
| Parquet, 3.3 MB | 0.018 CPU s, 16 MB | 2.7 CPU s, 198 MB |
| Parquet, 13.7 MB | 0.026 CPU s, 16 MB | 11.4 CPU s, 196 MB |

A piece of 1,000 positions and two samples of the 111 MB took 0.24 s, and was 41 kB.

## Uploading before the commit

On 192 machines the commit came at 1.15 Tm, and the delivery to S3 [ended 4 s later](separate-machines.md), since it
began only then. A chunk of a multipart upload cannot be read until the upload is completed, so it can go earlier.

The waiting client now asks the leader which of the first parts are on two machines, and has them rendered and
uploaded in rounds, with the code that delivers after the commit. The last part always waits, since it ends the file.
The leader remembers nothing of this, so a new leader needs nothing. The design has to answer three things.

- **A part can be replaced** until the commit, and a job that is not deterministic then makes other bytes. So each step names
  the hash of its part, and after the commit the client checks that the output begins with the parts that it has uploaded.
  If not, it starts again. Replacing only the chunks that differ would save time in a rare case, and was not built.
- **Short parts were ordinary objects,** which wait in the bucket for a later part to gather them. Before the commit that
  would have shown rows of a job that may still fail. They are now masked with a stream derived from the upload's key.
- **The size of the whole is not known,** and S3 allows 10,000 chunks. The plan sizes its chunks from the mean of the parts so far,
  and keeps 2,000 numbers for what follows the commit.

Only a prefix of the parts is uploaded, so one late part holds back all that follow it. In the lab, with 24 workers, 800 MB of input
and eight waves, 21 of 24 parts were uploaded before the commit in each of three runs. With one stage, where all parts are made at the
end, it usually did not begin. **The time that this saves is not measured,** since the lab's S3 server is too quick to show it.

The test shows that parts are uploaded before the commit and used, that a cancelled job leaves no object, and that replaced parts are not
published. The independent check, aimed at waves and at deliveries, dealt 212 faults to 46 jobs and found no violation.

## Mistakes

- A worker gets the output's format by name, since it no longer has the job's options. A test's job
  that wraps `variants` did not pass that name on, and its parts were written as plain files. The
  check of each part's length caught it. The client now makes sure that the name leads to the same
  layout, and otherwise does the work itself.
- At first any try that had run for a second got another beside it. With large parts that would have
  written everything twice. Second tries now wait until half of the tasks are done.
- Two fault tests killed a worker during the download of an output, or counted its bytes at the
  switch. There is no such download by default now, so they ask for it with `--download`.

- We took the id of a multipart upload for a secret, and let one share stand for reading and writing.
  But S3 lists the ids to anyone who may list the bucket. An independent check used one to have a
  worker replace a fragment of another analyst's delivery, which then ended with `_SUCCESS`. A right
  to write closes that only against readers, and hashes on the fragments would still let another
  writer spoil a delivery. So each upload also has a key that never reaches S3, and a ticket.
  The same review found that `data adopt` would list a staging folder on a worker that runs as root.
- The context of a step comes back by way of the client, and we trusted it. One that named a sample
  a million times made each line a million times longer. The client also chose the format, and so
  could have `variants` parse a file that she had uploaded. The leader now checks the kind of job,
  and the format checks its context against the part.

## Not known

Nothing ran on NFS, Lustre or Amazon's S3. Files are opened with `O_DSYNC` because an NFS client may
otherwise widen a write to whole pages, over a neighbour's bytes; that precaution is untested. The
slots for storage were checked by the leader's count, and not by the meter.
