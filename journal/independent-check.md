# The independent check

**The problem.** The torture test was written beside the engine, and compares it with its own one-machine run. A mistake that
both share would pass.

**The method.** The promises below were listed from the design and the documents, without reading the engine. A separate recorder
(Python, since lost and [written anew](#the-check-written-anew)) ran 7 to 15 clients that used only the command line, in labs of 3 to 40 workers with 3 or 5
schedulers and 1 to 10 slots. It dealt every fault that [the lab](../crates/lab/README.md#faults) has but `read-rate`, several at once, and
killed or interrupted clients too. A separate judge saw only the record, the workers' file names and the packet headers. Right
answers came from `samtools mpileup`, `jellyfish` and coreutils. The machine was busy throughout.

**The result.** No violation, in either pass. The second was on `53634d4`, after the last fix.

## The promises

*Record:* judged in every run. *Probe:* one directed try on a small lab, in each pass.

| | promise | how |
|---|---|---|
| 1 | P1: `variants` gives samtools' counts | record: three sets of options, from files and from data sets |
| 2 | Its text is the same under any plan and fault, and its index works | record: three strategies, random split sizes and reducers; one query a folder |
| 3 | `kmers`, `wordcount` and `sort` are right, and their parts in order | record |
| 4 | A mapper that is not deterministic counts each record once | record: a `stream` mapper with random keys |
| 5 | One job's output can be another's input | record |
| 6 | Input that changes under a job fails it | record: it fails by that file's name, or gives the old answer |
| 7 | Bad input fails, is named, and publishes nothing | record: cut, flipped, odd length; probe: missing, empty, twice, other format, wrong reference |
| 8 | A script that fails or hangs fails the job | probe |
| 9 | P2: an end is final, and no accepted job is forgotten | record |
| 10 | No output without a commit; `run` and `wait` exit 0 only on one | record |
| 11 | A folder appears whole or not at all, and is not overwritten unasked | record: looked at every 10 ms, also under SIGKILL; probe |
| 12 | One token is one job, and is refused with other input | record: repeated, and sent twice at once |
| 13 | Of a cancellation and a commit, one wins | record |
| 14 | Ended jobs and removed data leave no files and hold no slots | record: at the end of each run |
| 15 | P3: outputs and uploads survive the loss of a machine | record: listed and read until removed, through wipes and rollbacks |
| 16 | Lost copies are made anew; flipped bits and full disks are worked around | record: two files of each blob at the end; in half of the runs all is read with a worker destroyed |
| 17 | A drained worker can go with no loss | probe: two drained and a third destroyed |
| 18 | P4: transfers never outnumber the slots | record: recounted from the pcap |
| 19 | One transfer out and one in for each port | the same |
| 20 | No payload crosses the core but on the data port | the same |
| 21 | P5: `--max-running` and `--max-queued` hold, and a refusal makes no job | record |
| 22 | Nothing is answered without a quorum, and all resumes by itself | record: schedulers killed or cut apart; every node killed at once |
| 23 | No job fails without a cause, and all end | record; probe: a cut pair, a full disk and a dead worker that all stay so |
| 24 | A job names input that has no living copy, resumes with it, or fails in time | probe |
| 25 | P6: a scheduler that has forgotten does not make a quorum | record: the only witness within reach is wiped or rolled back |
| 26 | A worker may return with any disk; wall clocks may jump | record |
| 27 | Exit statuses are the documented ones, `--json` prints one object, nothing panics | record |
| 28 | No entry without a credential of this cluster; a client is no node, operator or other user | probe |
| 29 | Names cannot escape, and no job reads the worker's credential | probe |
| 30 | Garbage on a port costs bounded memory | probe: 700 connections without a credential raised the largest node from 17 to 19 MB |

**Not checked here.** Syncs under loss of power. Forged or replayed grants, and hostile frames from a holder of a credential.
That control messages carry no records. Paths outside the roots. That a change of leader redoes no maps.
The memory budget: workers had 64 MiB, but the inputs were of a few megabytes. Fair shares, priorities,
`--keep-outputs`, `probe`, replacing a scheduler, compaction. CRAM, SAM, regions, sites and Parquet. Spark, the web port, Python,
Slurm, and every figure of speed.

## Counts

| | commit | runs | faults | calls | jobs | committed | folders compared | transfers | violations |
|---|---|---|---|---|---|---|---|---|---|
| first pass | `82083b6`, `bc9f4c1` | 24 | 2,385 | 35,792 | 2,486 | 1,489 | 3,136 | 103,217 | 0 |
| second pass | `53634d4` | 7 | 1,070 | 17,651 | 1,424 | 940 | 2,011 | 47,912 | 0 |
| after a change of build settings alone | `359e3b2` | 3 | 125 | 2,415 | 205 | 140 | 284 | 6,723 | 0 |
| `torture`, seeds 2401 to 2404, two with five schedulers | `53634d4` | 4 | 444 | 20,425 | 611 | | | | 0 |
| `torture`, seed 2400, 400 workers, five schedulers | `53634d4` | 1 | 61 | 2,957 | 138 | | | | 0 |

The jobs that did not commit were cancelled, or had bad input on purpose. In the first three rows a fault is one command to the
lab, so killing every node counts once for each, and not every one met a transfer. In the second pass 200 jobs mapped something
again, and 102 calls fell wholly within a time without a quorum. The recounted peak equalled the meter's in every run, and the
slots in all but one, where it was one less.

## The check can fail

- Eighteen lies, each put into an honest record, were each caught by the rule meant for them.
- With one slot more than the switch has, the recount gave 4 in 3. With four of eight workers destroyed, it reported lost data.
- With `scripts/mutations/deduplication.patch` **the first try caught nothing**: the faults were so heavy that only 7 jobs committed.
  So runs were added in which workers come and go every few seconds under many short jobs. The first of those found 20 wrong
  folders. Two runs of each pass are of that kind.

## Findings

- After a change of leader, a job that was running may be shown as queued for a moment. That is allowed, but it said "waiting for
  one of 0 running jobs to end". It now says what it waits for.
- An upload of a few megabytes took up to four minutes while sessions broke every ten seconds or so. It started again from its first
  block. A large one would never end in such weather. [Since fixed](resuming-uploads.md).
- Two alarms were the check's own mistakes. It took the `"job": null` of an interrupted `run` for an id; the same record was judged
  again. And it expected a worker with a client's credential to exit, whereas that is refused, says why, and keeps trying.

## Fault tests that their authors had changed

| test | verdict |
|---|---|
| The torture audit's one look at the disks | Weaker: a copy lost just after a clean look went unseen. It looks twice again, and excuses a blob with one copy only if that then vanishes too. |
| Seed 104, which had prompted that | Run again with the one look: 62 faults, 168 jobs, no violation. Its timing does not repeat and the first record was not at hand, so a deletion half done is the likely cause, and not a proven one. Seed 2400 above had the stricter audit. |
| `wire`'s count of the kinds of message that mutants reach | Stricter than counting the starting inputs. Its floors had fallen behind the protocol, and are now all 11 and 16 kinds. |
| Spark with 24 partitions for 200 | No assertion was weakened, but faults met fewer blocks. The 200 are back; the tests passed in four minutes, also on two cores. |
| Spark without a quorum (read, not run) | As strict: the same deadline for the last byte, and the leader's last lease is now used. |

# The check repeated, after convoys

The same recorder and judge, with more loads, on a busy machine. The promises above were all judged or probed again, and these were added from the
documents that had changed. Code was read only to explain the two findings and to break the engine on purpose.

**The result.** No wrong answer, no loss and no peak above the slots, in either pass. The first found two ways to stand still; one is fixed and
one is now a stated limit. The second was on `d94a712`, after the last fix, and found nothing new.

| | promise | how |
|---|---|---|
| 31 | Short transfers share a slot in turn: P4, and one transfer in and out of each port, still hold | record: `sort` on 32 to 80 workers with ports of 2 to 10 Mbit/s, half of the transfers with TLS; recounted from the pcap |
| 32 | A hot site that is shared among reducers gives samtools' counts and one machine's text | record: 48 or 64 samples, each some hundreds deep, with indels, skips and errors; four sets of options against samtools, `--sites` and `--regions` against one machine |
| 33 | Small jobs go ahead of a large one, which still ends, and all are right | record: one client with 30 MB beside four with small jobs; probe: 0.5 to 0.8 s beside it, 0.3 s alone |
| 34 | An upload keeps its blocks across sessions and leaders, and then survives a machine | probe: 7 changes of leader cost 4% more bytes; a client killed every 6 s, with a holder wiped, ends at its ninth try |
| 35 | Adoption is refused while a worker is absent, unless allowed | probe: killed, paused, cut off, cut one way; at once, later, and under a new leader |
| 36 | A task that crashes workers three times fails its job, and no other | probe: a job of our own that aborts in a map, or in a reduce, beside a good one |
| 37 | No other death of a worker fails a job | record; probe: every worker killed seven times during one job of 60 kB |
| 38 | A scheduler's twin exits; one that replaces a silent namesake takes over, and the old one exits | probe, with the twin at another address |
| 39 | A worker that no other can reach costs about 3 s, once for each leader | probe: 3.9 s for the first job and 0.6 s for the next 14, and the same under a new leader; record: both ways and one way |

**Not checked here,** besides most of the list above: kills for want of memory, twins on both sides of a partition, `--expect-workers` in adoption,
and shares between different analysts.

| | commit | runs | faults | calls | jobs | committed | folders compared | transfers | of 10 kB or less | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| first pass | `fed9e2b`; 4 runs on `d94a712` | 16 | 896 | 9,819 | 462 | 377 | 761 | 125,218 | 101,017 | 1, the slow disks below |
| `torture`, seeds 71 (twice) to 74 | `fed9e2b`, `f5440f8`, `d94a712` | 5 | 290 | 16,111 | 487 | 362 | 946 | | | 0 |
| second pass | `d94a712` | 16 | 955 | 10,045 | 503 | 407 | 812 | 129,152 | 105,419 | 0 |
| `torture`, seeds 71, 75, 76 | `d94a712` | 3 | 174 | 9,472 | 293 | 222 | 584 | | | 0 |

In the second pass the recounted peak equalled both the meter's and the slots in every run, 111 jobs mapped something again, and 30 jobs whose
reads all lay within 600 bases committed with several reducers. All 70 probes held. Seed 71 had once had a failed job. That record was not at hand; in three more
runs the only jobs that failed were those whose mapper fails on purpose, so that failure is neither repeated nor explained.

**It can still fail.** Nineteen lies were each caught; one was missed until the cohort's jobs, too, were compared with one machine's text. A receiver
that cues its followers at once gave a peak of 25 in 8 slots, and `scripts/mutations/deduplication.patch` gave 11 wrong folders. One slot too many, and
four of eight workers destroyed, were both reported.

## Findings

- **A scheduler that was replaced at a new address stopped the cluster for as long as it led.** Its followers call nobody, so they never tried the
  new address, and sent workers and clients to the old one. They now name the address that it gave (`f76d3fc`).
- **Nothing can be sent from a disk that takes over 1.5 s for 256 kB.** A sender reads its first chunk before it connects, and the leader's patience is
  fixed. One disk of 100 kB/s was worked around. With all of them so slow, a job waits, blames the network in the log, and ends once they are faster.
  This was [since fixed for 256 kB](#the-slow-disks-restored) (`d9284e1`); the same holds of 32 kB, and was among the limits then. Three probes and one recorded run had slowed every disk, or a third of them, to 150 kB/s or less, only
  to make maps last, and ran out of time. They were then changed to map at 400 kB/s, or to lift the limit once their faults were dealt, as were the other runs that had such disks. A failed fault test must not be eased, so they are restored below. A probe of its own keeps the slow case in view.
- A `data put` that was killed, and repeated with its token after the file had changed, is not refused. It stores the new file, whole.
- The probe of overtaking was rewritten twice. Its first limit of 3 s was not a promise, and was missed on those slow disks. Its second took `--split-size` for the size
  of the splits, where it is only the largest.
- Only maps are overtaken. In the second pass's probe, one small job waited about 50 s while the large one's parts of 7.5 MB were copied from disks of 400 kB/s.
  The limits say that a transfer is never pre-empted.

# The slow disks restored

On `d9284e1`, on a busy machine. **No wrong answer, no loss and no peak above the slots, but one statement of the documents is false,** and
the check was stopped there.

**A small job of another kind can wait for a large one's splits.** [The promise L13](../checker/PROMISES.md#availability) says that a job with under a sixteenth as
much left to map does not. A `sort` of 60 kB beside a `kmers` of eight gzipped files of 6.8 MB waited for them in three tries of three: 17 to 18 s, and 0.5 s
alone. It did not wait if a `kmers` had run before, or if it was one itself. What is left is compared in seconds, and a kind that has not been timed is
taken to map as fast as the calibration.

**The probe of overtaking was weaker than that promise.** Its large job's splits are short, so a second's grace hides most of the wait: an engine in which no
job goes ahead passed one try of three. (One without overtaking failed all three.) The probe that found the above has no clock: small jobs must commit
before any split of 17 s has ended. Both broken engines fail it.

**The restored tests.** The recorded runs' options were in their logs. The probes' first texts were not kept, so their rates, and the split size for overtaking, are inferred.

| | disks, kB/s | result |
|---|---|---|
| every disk slow | 100 | commits in 31 s, and is downloaded at 55 s; at 25 kB/s, 120 and 216 s |
| recorded run 105, hot sites | 100 | 92 faults, 28 jobs, no violation |
| recorded run 106, one large job and small ones | 100 | **fails as before:** committed, but 12.6 of 30 MB downloaded at the limit of 270 s; not judged to its end |
| a task that crashes workers | 150; 100 | holds; at 100 the second bystander commits, but **its download misses** the limit of 150 s |
| every worker killed seven times | 10 | **fails:** no copy in 200 s. That is below the stated 32 kB in 1.5 s; at 25 kB/s it holds |
| overtaking, first form | 100; 150 | **fails** both limits: small jobs took up to 44 and 4.3 s for 3, and the large one had not committed at 150 s |
| overtaking, second form, limit not lifted | 400 | **fails:** committed at 84 s, not downloaded at 150 s |

A download reads one disk at a time, so 30 MB take 300 s at 100 kB/s, and 200 s at 150: no fix to the sender could meet those limits. Given longer, the large job
at 150 kB/s committed in 216 s. But in those longer runs a small job, at either rate, was not done in 150 s. And transfers from a slow disk that is also
being mapped from still break without a fault: 32 times in 150 s at 100 kB/s.

| until the stop | runs | faults | calls | jobs | committed | folders compared | transfers | violations |
|---|---|---|---|---|---|---|---|---|
| fresh seeds, of 16 begun | 11 | 622 | 6,197 | 243 | 177 | 354 | 59,934 | 0 |
| `torture`, seed 81, of three begun | 1 | 58 | 2,798 | 70 | 45 | 119 | | 0 |

The 68 checks of the probes as they stood all held.

# After the fix for kinds never timed

On `948a38d`, on a busy machine, with the recorder, judge and probes unchanged. **No wrong answer, no loss and no peak above the slots.
The fix holds for the case that was found, but a larger small job still waits.**

| | runs | faults | calls | jobs | committed | folders compared | transfers | violations |
|---|---|---|---|---|---|---|---|---|
| fresh seeds 401 to 416 | 16 | 1,040 | 9,216 | 418 | 345 | 674 | 124,429 | 0 |
| `torture`, seeds 91 to 93 | 3 | 174 | 9,294 | 248 | 184 | 490 | | 0 |

The recounted peak equalled the meter's in every run, and the slots in all but one, where it was one less. The 70 checks of the standing probes held.

- **The `sort` of 60 kB no longer waits.** The probe without a clock passed three tries of three, at 2.4 to 3.6 s a job. With the same inputs `d9284e1` failed
  three of three (16 to 18 s), and so did both broken engines. It also passed once with neither kind timed.
- **The wait now grows with the small job.** It lasts until the large one's threads have spent sixteen times the small one's work. A `sort` of 1.2 MB mapped nothing for 10 s.
  One of 2.4 MB, a 22nd of the large job, **waited for its first splits** in three tries of three: 16 s, against 0.7 s once `kmers` had been timed.
  That follows from the estimate as [L13](../checker/PROMISES.md#availability) now words it.
- **The same probe with a small `kmers` failed,** four tries of four, and three of three on `d9284e1`. Its input had to be made anew, and gives 426 kB of output. Traced once, the job was mapped in
  0.4 s and committed at 10 s: only maps overtake, and the output is read from a disk that the large job keeps busy. With an input as large but of fewer distinct k-mers, added to test that explanation, it passed three of three.
  For the same reason, it seems, sorts of 1.2 and 2.4 MB that were mapped in 2 s committed only at 26 and 41 s (4 and 9 s alone), and one of 300 kB missed the probe's mark in one try of two.

**The slow disks still fail,** uneased: every worker killed seven times at 10 kB/s, and overtaking in its first form (small jobs took up to 99 s) and its second.
Run 105, every disk at 100 kB/s, and the task that crashes workers, at 100 and 150, held. **Run 106 failed, and sooner than before:** at the limit of 270 s its large job had not committed,
with 11 of 12 parts copied. The judge also reported ten blobs and a draft with one copy while that job ran, and twelve blobs left at the end, as many as it has parts. Neither was traced further.
Every committed data set was listed with two copies, and none was lost with a worker destroyed.

# The check written anew

**The first checker was never committed, and its source is lost.** [`checker/`](../checker/README.md)
is a new one, written from the documents before its author had read the engine. It is smaller: it
judges 20 promises from the record, and has none of the old directed probes but
[those with slow disks](slow-disks.md), which traces the failures listed above. Its cohort is meant
for an engine that finishes ranges of the genome early. Samples lie in several lanes with alleles
near the threshold, and one file is sorted but for its last 150 records.

All runs were on a busy 32-core machine. A fault is one command to the lab, remedies included.

| engine | seeds | faults | calls | jobs | committed | folders compared | transfers | violations |
|---|---|---|---|---|---|---|---|---|
| `0f80847` | 15 | 320 | 1,785 | 262 | 229 | 383 | 4,946 | 0 |
| `de09f7c` | 11 to 14 | 1,283 | 5,063 | 674 | 564 | 930 | 15,510 | 0, and one false alarm |
| just before `f37046e` | 31 to 33 | 1,387 | 6,395 | 830 | 684 | 1,083 | 19,211 | 0 |
| `4e9c56a` | 41, 42 | 434 | 2,481 | 361 | 313 | 510 | 6,355 | 0 |

They had 8 to 30 workers, 3 or 5 schedulers and 3 to 6 slots, and in seed 14 the slowest disks read
100 kB/s. In every run the recounted peak equalled the slots.

**It can fail.** Each promise has at least one forged record that breaks it, and a test demands one
of any new promise. An engine that keeps invalidated segments at their reducers, and grants one slot
too many, gave nine wrong folders from five jobs and a peak of 4 in 3 slots, in a run of 120 s.

**The check's own mistakes.** In seed 12 a client finished just as `timeout` was about to kill it,
and the recorder took that program's status of 124 for the client's. It now records the client's own.
And the very first run tried to download an adopted data set, which is refused; it now runs a job on it.

**One change followed the documents.** The engine came to set unknown blobs aside after all schedulers
have been down at once, until `sluice admin purge`. On `201c609`, seeds 41 and 42 then waited in vain
for one and two such blobs to be copied. The recorder now purges, but only after such an outage, and
before it reads everything back. The table's last row has those seeds with that change.

## Torture seed 71

The job that failed was one that is meant to. The torture test submits a `stream` job whose mapper
fails on one file, and its summary counts those under `failed` like any other. Since the test's first
commit (`6378f0d`), the failure of any *other* job has been a violation of P5, and that run reported
none. So although its record is lost, nothing else can have failed in it.

Seed 71 was run four more times on `0f80847`. There were 7 to 11 failed jobs in each, every one with
that mapper's message, and no violation. One run on `de09f7c` had 12, and no violation either.

# The check of the staged engine

On `3a82102`, on a busy 32-core machine, with TLS, by a reader who wrote none of the code. Each seed
was new and was run once. The checker's runs dealt faults for 150 s. **There was no violation,** and
in every run the peak of transfers equalled the slots.

| seed | shape | faults | jobs | committed | of those, in stages | folders compared |
|---|---|---|---|---|---|---|
| 7301 | 8 workers, 3 slots | 266 | 127 | 111 | 42 | 382 |
| 7302 | 5 schedulers, `--scale 4` | 260 | 66 | 56 | 22 | 161 |
| 7303 | 16 workers, 4 slots of 2 Mbit/s | 316 | 89 | 74 | 30 | 264 |
| 7304 | `--scale 2` | 256 | 85 | 72 | 23 | 230 |
| 7305 | `torture` | 116 | 144 | 107 | 26 (forced) | 390 |

The checker counts a remedy as a fault too, and the torture test does not. Of the checker's 117
staged commits, 53 had mapped some input again.

**These runs say little about waves that end early.** In only one of the 117 did a report show the
first wave reduced before the last was mapped, probably because the input is so small. Under faults,
that case rests on the simulator and on `crates/lab/tests/survival/stages.rs`. The checker needs a
workload that maps for longer, and should count such commits and demand some.

**Promises that this check does not cover.** Other tests are named in the documents.

- Delivery: S3, storage behind the switch, `fetch --samples`, Parquet, and the files' permissions.
- Access: privacy, sharing, the audit log, credentials and hostile clients.
- The reference: packed copies, their damage, and sending one to a worker that lacks it.
- Operating: backup and restore, a rollback of all schedulers, three copies, draining, upgrades,
  fair shares, and the naming of sick machines.
- CRAM, SAM, `--genotypes`, input that changes under a job, the memory budget, loss of power, Spark,
  and speed.

**Changed tests were read for strictness,** after [the earlier review](review.md).

| change | as strict? |
|---|---|
| The torture's workers link to a copy of the shared files | Yes. Faults, limits and checks are the same. |
| The staged lab tests demand a peak from 1 to the slots | Yes, for P4. They are new. The older tests and the torture still demand a full switch. |
| The simulator's timing model, and the speeds in `diagnosis.rs` | Yes. A core there is twelve times as fast as a map, and the speed-ups were divided by twelve. No assertion, seed or fault rate was eased. |
| The simulator lets a resumed upload take back its forgotten blobs | Yes. They then fall under P3. But after a rollback it also exempts every newer job output. That showed an exception to "destroys nothing", which [the guarantees](../docs/reference/guarantees.md) now state. |
| A benchmark finds its victim in the job's trace if the meter cannot | Nearly. The assertions are the same, and the fault must still precede the commit. But such a victim need only have received some of the shuffle, and not over a quarter of the most that any did. |

# The check of recomputation, executors and rendering

By a reader who wrote none of the engine, on a busy 32-core machine, with TLS. Each seed was new and was run once.
**There was no violation,** and in every run the peak of transfers equalled the slots.

The last check asked for jobs that map for longer, and for S3. So the checker now has
[aimed runs](../checker/README.md), which watch a `variants` job and strike at a chosen moment. Its recount of the packets also
follows the meter's new rule: a transfer begins with any packet of over 67 bytes, where it used to need 1,000.

| promise, besides [the standing ones](../checker/README.md#what-is-promised) | how |
|---|---|
| A worker or a leader that is lost after some waves are finished changes no byte of the text | aimed at waves |
| An executor that is killed up to three times, paused, or orphaned by its worker, costs only time | both aimed runs |
| A rendering that is lost or damaged is made again; `bgzip -t` passes, and the index finds every row | aimed at delivery |
| On S3 the output is whole if `_SUCCESS` exists, also if the client is killed | the same, with a VCF of 15 MB |
| A job reads its data set as it was when the job was accepted, and a repeated edit takes effect once | `torture --curators 3` |

| engine | run | seeds | faults | jobs | committed | folders compared |
|---|---|---|---|---|---|---|
| `f381514`, `ced3059`, `5df8c90` | aimed at waves, 8 or 20 workers | 8104, 8112, 8113, 8121 | 590 | 136 | 136 | 331 |
| the same | aimed at delivery | 8105, 8107, 8111, 8122 | 486 | 86 | 86 | 199 |
| `ced3059` | random, 24 workers and five schedulers | 8114 | 447 | 168 | 146 | 466 |
| `f381514`, `92a6fcb` | `torture`, the second with curators and 230 edits | 8103, 8115 | 212 | 222 | 180 | 620 |

The checker counts a remedy as a fault too. Of the 136 jobs in the first row, 123 were seen with the first wave reduced and the last
not yet mapped, and 82 mapped some input again. In the second row, 92 folders were on S3, and 113 deliveries met a fault after their commit.
On `92a6fcb` the simulator also passed 20,000 new seeds, from 1,000,000, in each of its eleven kinds of run.

**It can fail.** With `scripts/mutations/replacement-read-twice.patch`, 6 of 28 jobs were wrong (seed 8106).
Seeds 8101 and 8102 were given up: the check's own flag had replaced the workers' roots, so no job could read its input.

**Not checked here:** rights on S3 and two deliveries to one prefix, Parquet, CRAM, limits on memory, endless tasks, control traffic on slow
links, and loss of power. With options other than the defaults, an aimed run's right answer is the engine's own on one machine.

| changed test | as strict? |
|---|---|
| The store's crash test no longer looks at the scratch folder | Yes. The worker now empties it. `isolation` kills a worker that has files there, and demands that they go. |
| `but_a_crash_fails_only_its_job`, `and_so_does_one_in_any_other_task` | Stricter: no worker may die, and five more kinds of task crash. |
| The simulator's split that takes all memory, and its removed test of deaths in a reduce | Yes. What was dropped limited and blamed workers' deaths, which a task no longer causes. Real processes now run out of memory in a map and crash in a reduce. |
| `a_stopped_task_frees_its_thread_and_is_never_heard_of` | Stricter: the task must end while its gate stays shut. |
| `survival` and `operating` on the shared driver | Yes. Limits, workloads and seeds are the same, and they poll more often. `survival` now checks exit statuses, and `operating`'s commands have a limit. |
| Copies of output leave a slot for a reducer | It is exact for the new rule, which protects only an idle reducer. That rule is about speed, not safety. |
| The torture's `folder_is_right` | Yes. It still accepts one content only, and the same as before for a data set that is never edited. |
| `slow_links` with 8,000 distinct files for 3,000 equal ones | Yes. Compression had shrunk the message. The hashes alone now need 5 s, and the test still demands that the session's timeout pass. |
| The meter's tests, and the endless jobs of `isolation` | Stricter: an overlap of ten bytes must be seen, and the endless job looks like the smaller one. |
| The simulator's check of P1 | Unchanged for the old runs. The new runs with recomputation follow each split instead of each map output. |
| The fuzzing of openings starts from a relayed submission too | Yes. It had failed to reach that kind. Its rounds, its seed, its bound on memory and its count of three kinds are the same. |
| Later merges of the tests' helpers | Yes. No limit changed, and the simulator draws its random numbers in the same order. |

## Repeated after the last fixes

Again there was no violation. `5dcd8e2` has the last fix to the engine.

| engine | runs | seeds | faults | jobs | committed | folders compared |
|---|---|---|---|---|---|---|
| `83a8604` | aimed at waves; random | 8130, 8131 | 628 | 267 | 237 | 722 |
| `3a8f046` | both aimed runs; random; `torture` with curators | 8151 to 8154 | 875 | 480 | 428 | 1,393 |
| `5dcd8e2` | `torture` with curators; random; aimed at waves | 8161 to 8163 | 456 | 229 | 202 | 620 |

Seeds 8141 to 8144 were stopped within half a minute, and not judged, because a newer fix had come.

The project's own tests found two faults that these runs did not: a hard link that refused an adoption, and
[a last copy that nobody counted](store.md). Their fixes were read. The first is sound. The second could have counted a copy on a worker
that had since come back empty, which `5dcd8e2` mends.

## Repeated for kept pileups, first nights and divided partitions

Eighteen runs under faults, on four commits from `42f7c9e` to `538d4c4`, gave no wrong answer and lost no data. They used the torture
test, the checker, and a script that was written from the documents alone. With its directed cases, the check found five defects.

| found | mended in |
|---|---|
| A job with `--regions` failed if it reused only some pileups of an indexed BAM file. Our own fault tests gave such files no index. | `65ee504` |
| `sluice plan` showed which files on shared storage another analyst had counted. | `8d6e9ca` |
| `run --adopt --allow-absent` did not name the absent workers. | `bb8076a` |
| A first night that had made its data set, but not its job, said that nothing had changed. | `a180168` |
| The repeat of a failed first night was refused, and not given its job. | `6ed0fb4` |

The two torture runs that showed the last of these (seeds 77304 and 77501) had no violation on `6ed0fb4`, with 162 faults and 332 jobs.
A reading of that fix found that an eager adoption with the same token would now seem to succeed, which `7df681f` mends.

**Not checked:** loss of power, input on S3, Parquet, and large clusters.

| changed test | as strict? |
|---|---|
| The simulator's runs of several jobs in a row | Their limit was first raised after four seeds overran it, which was looser. Now each job has the old 600 s, but their sum has no bound. |
| The simulated client after a copy is touched | **No.** It accepts any refusal of its token once some copy in the folder was touched. |
| The straggler of `diagnosis.rs` | **No.** It has another workload, and accepts two causes. |
| The torture's rule for work that must fail | Yes. But the data sets of first nights escape its check for unknown names. |
| The meter's tests wait until their streams overlap | They still fail on a wrong peak, but no longer demand the overlap within 300 kB. |
