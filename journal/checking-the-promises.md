# Checking the promises

An independent check, by someone who wrote none of the fixes, was repeated while they were made. [The list](../checker/PROMISES.md)
has the promises, and [`checker/`](../checker/README.md) the method. `checker/all.sh` repeats it.

## What the check has learnt

Its random runs had found none of the known bugs, because they never tried what broke. They now also try edits, lazy adoption,
files that are given twice, `--overwrite`, ordinary analysts and intruders, a wrong clock at an election, restores, total rollbacks,
a stalling disk and a lasting partition. Before the fixes these runs showed five known bugs: input deleted by `--overwrite`, files
counted twice, a repeated edit refused, outputs deleted for one wrong clock, and an upload that waits for a stalling disk. The
restores and rollbacks showed none, so the bugs in the schedulers' recovery rest on their own tests.

The power cuts were tried against three sabotages, in which the syncs of the schedulers, of the client or of the workers did nothing.
The first lost a commit and the second a folder, and the test said so. In the third it had not passed when it was stopped after
100 s, where it otherwise takes 30.

## Verdicts

These are of the commit "Give files twice in make test too, now that they are refused", on a machine whose load was several times
its cores. All had three slots, and the recounted peak was never above that.

| Run | Seed | Fault commands | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|
| `rollback` | 98001 | 218 | 1,728 | 199 | 354 | 4,390 | held |
| `restore`, five schedulers | 98002 | 244 | 1,882 | 230 | 410 | 4,814 | held |
| `plain` | 98003 | 243 | 1,405 | 161 | 461 | 6,163 | held |
| `nightly` | 98104 | 266 | 1,643 | 176 | 441 | 5,214 | held |
| `waves` | 98005 | 59 | 1,991 | 15 | 34 | 2,017 | held |
| `delivery` | 98006 | 69 | 339 | 11 | 23 | 1,305 | held |
| `partition` | 98108 | 12 | 656 | 31 | 63 | 1,352 | held |

The first two had 169 edits, 106 calls that adopt lazily, 88 files given twice, 49 overwrites of input and 295 intrusions. On that commit,
18 cuts of the power (seed 98009) lost nothing of 166 confirmations, and the disks and backups of versions 3 and 4 were read.

**B10 and L9 are broken.** In the run `disk` (seed 95007, on the earlier commit "Repeat a first night after a chmod, and take the host's
timing out of three tests"), two uploads stood for 135 s behind one stalling disk, until it was mended. No other call of 1,127 did.
It was not run again on the later commit.

`partition` held, but jobs are slow in it: about 30 were made, where other runs of that length make 160. It has only eight workers, and
does not clear the known bugs with partitions.

## The repeat after the fixes

An independent check repeated all nine runs on commit 77b4846e, "Name a stalled disk in the report, scale a glance to its file, and take
chance out of a test of resuming", with the new seed 99000. Each run was made once, with the same checker and limits as above, on a
machine that was busy with other work. **All nine held.** The recounted peak was never above the three slots.

| Run | Seed | Fault commands | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|
| `rollback` | 99001 | 236 | 2,360 | 271 | 483 | 5,119 | held |
| `restore`, five schedulers | 99002 | 256 | 2,362 | 282 | 504 | 5,063 | held |
| `plain` | 99003 | 251 | 1,321 | 130 | 369 | 5,379 | held |
| `nightly` | 99004 | 251 | 1,744 | 168 | 459 | 5,579 | held |
| `waves` | 99005 | 45 | 2,875 | 13 | 32 | 1,579 | held |
| `delivery` | 99006 | 92 | 483 | 13 | 29 | 699 | held |
| `disk` | 99007 | 13 | 2,249 | 267 | 868 | 10,158 | held |
| `partition` | 99008 | 12 | 2,202 | 259 | 834 | 9,509 | held |
| Total | | 1,156 | 15,596 | 1,403 | 3,578 | 43,085 | |

In the ninth run, 18 cuts of the power (seed 99009) lost nothing of 172 confirmations.

`disk`, which broke B10 and L9 before, now held: no call stood for 90 s behind the stalling disk. `partition` made 259 jobs, where it had
made 31, though with another seed and on a less loaded machine. Each is one run with one lasting fault and eight workers, so neither clears
the [known issues](../known-issues) with slow disks and partitions.

The check was repeated on commit f70678ff, "Compare small files whole again, tighten three tests, and list what a review found", with the
seed 100000, each run once and with the same limits. **Seven runs held, none was broken, and two tested next to nothing.** `rollback`,
`restore`, `plain`, `nightly`, `disk` and `partition` held, with 1,028 fault commands, 12,690 calls, 1,436 jobs, 3,732 folders compared and
41,846 transfers between them. The recounted peak was never above the three slots. 18 cuts of the power lost nothing of 165 confirmations.

`waves` and `delivery` were also judged to hold, but do not count. The S3 server that they need was not installed in that checkout, and
the wait for it used up the time for their load. Each made only 12 calls and one job, that of the final audit. The judge accepts such a
run, so read the counts as well as the verdict. The authors of the fixes then made those two runs with the server in place, with the same
programs and seeds. Both held, with 113 fault commands, 3,104 calls, 22 jobs and 1,742 transfers. Later commits change one test and documents.

## The repeat on 12c2300b

Another independent check made each run once on commit 12c2300b, "Record what the fixes cost, and the last runs of the check", with the seed
110000 and the same limits, on a busy machine. **All nine held.** The recounted peak was never above the three slots.

| Run | Seed | Fault commands | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|
| `rollback` | 110001 | 233 | 2,342 | 270 | 476 | 5,071 | held |
| `restore`, five schedulers | 110002 | 254 | 2,649 | 316 | 565 | 5,688 | held |
| `plain` | 110003 | 261 | 1,678 | 188 | 505 | 7,305 | held |
| `nightly` | 110004 | 255 | 1,867 | 191 | 483 | 6,639 | held |
| `waves` | 110005 | 52 | 3,020 | 11 | 24 | 1,461 | held |
| `delivery` | 110006 | 76 | 227 | 13 | 28 | 548 | held |
| `disk` | 110007 | 13 | 2,088 | 242 | 815 | 9,917 | held |
| `partition` | 110008 | 12 | 2,224 | 274 | 865 | 10,117 | held |
| Total | | 1,156 | 16,095 | 1,505 | 3,761 | 46,746 | |

In the ninth run, 18 cuts of the power (seed 110009) lost nothing of 175 confirmations.

It then probed by hand, in a lab, promises that these runs do not judge. A1, A4, A5, A6, A12, E2, J3, J8, O3 and O10 held while nodes were killed,
paused and cut off. E3, E4, L2, L5, S2, S7, T5, X3, X4, X5, X7, X8, X9 and X11 held in one directed case each. A case is one way in, and no proof.

**Five cases broke a promise on that commit,** and none was among its known issues.

| promise | case |
|---|---|
| D12, O4 | `--overwrite` through a second mount replaced files that another user had adopted. |
| A9, T3 | A job committed a mixture of two versions of its files, which had one length and time of writing. Their folder had been swapped under it, or they had been rewritten while the workers' clocks were an hour ahead. |
| B1 | One worker had other bytes at the paths of small files, with the same lengths and times, and the job counted a mixture. |
| R3 | Old pileups were used for another user's file on tmpfs, which had been written through a mapping. |
| D13 | After a restart of the whole cluster, the removal of an output left its job's large options on the workers. |

Each of the simulator's 21 randomized tests was also run on 10,000 new seeds, from 1,100,000. **One run failed:** seed 1104372 of `expiry`. A leader that had just
started after a rollback told the repeat of an upload that no worker had one of its blocks, though a worker that had yet to join did. Nothing was lost.
`answer_again` does not wait for the workers to settle, as `confirm_again` does.

### What was mended in the check itself

- A run whose S3 server does not start now ends with that error. The load's time begins once the server answers.
- The judge refuses a run in which no fault met the load, or the load got no folder. A forged record that has only the final audit
  passed before, and is caught now.
- With `CI=true`, it is a failure if the power cuts cannot run, or if a known issue's script sets no scene in three tries. A Python script
  that crashes has set none. In 93 runs of those scripts, with up to three runnable processes for each core, every one set its scene at the first try.
- `make test` has the run with a lasting partition. It held in four more runs on the busy machine, in which no call took over 12 s.
- The run with a stalling disk was repeated four times too, and **broke B10 and L9** in one, where an upload stood for 97 s. In another a
  call took 76 s. That was [a bug](bugs/upload-waits-for-a-large-sync.md). It has been fixed, and `make test` now has this run.

## The repeat on 997775d5

An independent check made each run once on commit 997775d5, "Expect the fuzzer to reach the new kind of opening too", with the seed 120000
and the same limits, on a busy machine. **All nine held.** The recounted peak was never above the three slots.

| Run | Seed | Fault commands | Of those, under load | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `rollback` | 120001 | 237 | 214 | 1,917 | 235 | 401 | 4,545 | held |
| `restore`, five schedulers | 120002 | 232 | 194 | 1,930 | 236 | 414 | 4,106 | held |
| `plain` | 120003 | 255 | 250 | 1,293 | 146 | 412 | 6,468 | held |
| `nightly` | 120004 | 265 | 261 | 1,455 | 138 | 346 | 4,598 | held |
| `waves` | 120005 | 40 | 32 | 2,830 | 12 | 26 | 1,338 | held |
| `delivery` | 120006 | 75 | 30 | 237 | 11 | 25 | 897 | held |
| `disk` | 120007 | 13 | 9 | 1,918 | 225 | 715 | 8,774 | held |
| `partition` | 120008 | 12 | 8 | 2,056 | 252 | 801 | 9,452 | held |
| Total | | 1,129 | 998 | 13,636 | 1,255 | 3,140 | 40,178 | |

In the ninth run, 18 cuts of the power (seed 120009) lost nothing of 195 confirmations.

The tutorial's commands ran as printed. A cluster that 12c2300b had made, with uploads, edits, adoptions, shares and seven outputs, was killed
and started with the new program, and then restored from the old program's backup. Both times its data sets and shares were listed as before, and
its uploads and outputs were read back byte for byte. A new count equalled the old one. From the old disks, an unfinished job also ended
rightly, and repeats with old tokens succeeded. `--overwrite` refuses a folder that 12c2300b delivered, as [documented](../docs/reference/command-line.md).

**T6 no longer holds as listed,** for a client whose machine falls silent. That is the recorded cost of
[keeping the bound on slow links](bugs/crawling-port-outlasts-the-margin.md), and the documents now allow it, but the list says "about 2 s". The
other cost, [after an election](bugs/both-ends-paused-on-a-slow-link.md), goes against B11, since slots are idle while bytes wait.
These times are from a lab with five workers and three slots of 8 Mbit/s, one for each program:

| Case | 12c2300b | 997775d5 |
|---|---|---|
| A client is killed in an upload, twice. Its slot is free after | 1.8 s, 1.9 s | 2.1 s, 1.8 s |
| It is cut off and then killed, as if it had lost power. Its slot is free after | 3.4 s | 18.4 s |
| Two workers are dead, and the leader is killed. An upload of three bytes takes | 3.6 s | 18.7 s |

Two more lines of the documents have become weaker. They were read, and not probed. Another user may now wait half a minute for a slot that a hostile
analyst holds, where it was several seconds (L13). And the gaps in P4 now name a dead or silent sender alone, where they named two paused ends, or a port under
a tenth of its rate (B4, T1, T2). The README lists those gaps as known issues.

## The repeats on ba68945f

The product code of commit ba68945f, "Hold the ports of the tests' S3 server until it listens, and record the model's hour", was checked twice. With the seeds
130001 to 130009, **all nine runs held,** with 1,129 fault commands, 1,398 jobs, 3,597 folders compared and 44,084 transfers. 18 cuts of the power lost nothing of
188 confirmations.

An independent check then made each run once on that commit, with the seed 140001 and the same limits, on a busy machine. **All nine held.** The recounted
peak was never above the three slots.

| Run | Seed | Fault commands | Of those, under load | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `rollback` | 140002 | 228 | 204 | 2,009 | 226 | 422 | 4,666 | held |
| `restore`, five schedulers | 140003 | 265 | 229 | 2,358 | 274 | 512 | 4,686 | held |
| `plain` | 140004 | 257 | 252 | 1,701 | 198 | 545 | 7,029 | held |
| `nightly` | 140005 | 252 | 248 | 1,873 | 194 | 464 | 5,435 | held |
| `waves` | 140006 | 44 | 36 | 3,052 | 12 | 28 | 1,647 | held |
| `delivery` | 140007 | 85 | 37 | 282 | 15 | 33 | 730 | held |
| `disk` | 140008 | 12 | 5 | 2,346 | 292 | 992 | 10,673 | held |
| `partition` | 140009 | 12 | 8 | 2,307 | 285 | 885 | 9,842 | held |
| Total | | 1,155 | 1,019 | 15,928 | 1,496 | 3,881 | 44,708 | |

In the ninth run, 18 cuts of the power (seed 140010) lost nothing of 192 confirmations.

### Probes by hand

**Four cases broke a promise on that commit,** and none was among the README's known issues.

| promise | case |
|---|---|
| D7, D9, B1 | A worker was still `draining`, since it had the last copy of an adopted file, and then went down. `data adopt` and `run --adopt` took it for retired. The job committed without its files, with status 0, and nothing named it. |
| X7, X9 | After a restore, the only worker to join was one that had been down at a revocation. The revoked analyst downloaded a data set. |
| X6 | An operator unshared a folder, and removed the data set that an analyst had adopted from it. A restore repeated only the unsharing, and her job read those files again. |
| B5, L3 | A leader whose limit on open files had been lowered could accept no connection. It kept its peers and its workers, and led on. For 90 s no command was served. |

Four lesser ones were seen too:

- Of two machines with one worker's name, the second is refused. If `--expect-workers` is met without it, an adoption leaves out its files without a word (D7).
- A monitor sees the standard error of a failed `stream` job in its status, and so any data that the program printed there (X14).
- A file that has content but states a length of 0, as those in `/proc` do, is uploaded and counted as empty (D1).
- A `data put` that e0185c3 had made, and whose data set it had then edited, is refused when it is repeated after the upgrade (J7). Nothing changes.

These held. Each is one way in, and no proof.

| promises | case |
|---|---|
| B3, D1, D2, D3, D13, S2, S3, S10 | Two runs of 425 uploads, edits and jobs in all, with 38 faults, among them restarts of the whole cluster. Meanwhile an operator drained workers, changed the slots, took backups, and purged 1,729 times. Then three of six workers were emptied, first one and then two at once. |
| A2, A4, A5, R1, R2, R4, T1, T7 | Two runs in the lab with 110 faults, and random options of `variants` over a changing mixture of BAM, CRAM and SAM. All 737 outputs equalled one machine's; 687 had reused pileups, and 239 a base. Ten more commands ended with the same error status as on one machine. The meter's peak was the three slots. |
| A12 | 75 random pieces equalled the rows and columns of the whole, and the indexes found their rows. |
| A6, A9, A10, J3, R3, X6, X12 | Objects on S3 were changed under a job, between jobs and under a token, and keys had odd characters or `..`. |
| B7, L4, L10, S6 | A running worker's disk was unmounted, emptied or out of inodes, or its files were cut short. Disks were swapped, workers renamed, and the program replaced. A scheduler's log was spoilt in five ways. |
| X4 to X9, X13, X14 | Links were moved under queued jobs in 16 ways. Groups, folders and outputs were unshared under jobs and before restores, and credentials expired under a waiting command. |
| S1, S5, S7, S8, D10, D13 | Both holders were drained, also across elections. Three backups were restored out of order, and one was taken during an upload. An output expired while a queued job needed it. |
| E2, E5, J8, O1, O3 | Options had extreme numbers, signals came early or in a failover, and the output's disk was full. |

### A cluster of e0185c3

The old program made a cluster of four workers and three schedulers. It had 20 data sets and outputs, with edits, three kinds of adoption, shares, a revocation, kept pileups,
two running jobs, two queued ones and a backup. It was killed and started with ba68945f, and then restored from the old backup, with the workers' old disks.

Both times the data sets, shares, slots and audit log were listed as before, and the revoked credential was refused. The uploads and 13 outputs were read back unchanged,
whether the workers or the client wrote them. **No old pileup or base was used,** and new counts equalled the old ones. One old job could not be repeated, since its
sites are not shifted left, which `--genotypes` now refuses. From the old disks, the unfinished `stream` and `wordcount` jobs ended rightly. The `variants` job, whose
revision no worker has any more, was still unfinished after 90 s, and its `--input-timeout` was not waited for. From the backup all four failed, and said why.
The old client could fetch the new outputs, and do all else that was tried but run `variants`.

This was repeated on commit bd6d72e7, "Escape the notes of data ls and a job's warnings, in which a name could forge a line", with the same results from the old disks and the
backup. With an `--input-timeout` of 25 s, the old `variants` job failed after that time and named the revision. One more run with the operator's commands (144 jobs, 13 faults)
and one with random options (132 outputs, 27 faults) held there. The four cases above still broke their promises.

## The repeats on 7f6023c8

Commit 7f6023c8, "List the newest bugs in the journal's index", was checked twice. With the seeds 150002 to 150010, **all nine runs held,** with 1,156 fault commands,
1,281 jobs, 3,155 folders compared and 41,926 transfers. The peak was three transfers in three slots, and 18 cuts of the power lost nothing of 164 confirmations.
The simulator passed 10,000 new seeds, from 300000, on that code. The plain model passed an hour on commit cdc9695e.

An independent check then made the runs with the seed 160002 and the same limits, on a busy machine. Its first attempt is void. It had been given an older build of `sluice` by mistake,
which was replaced while it ran, and the machine's disk filled. Two runs could not write their record, one started no workers, and the rest were stopped or never begun. None was judged.
The second attempt had the right programs and the same seed. **All nine held.** The recounted peak was never above the three slots.

| Run | Seed | Fault commands | Of those, under load | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `rollback` | 160003 | 215 | 193 | 2,000 | 227 | 399 | 4,500 | held |
| `restore`, five schedulers | 160004 | 233 | 196 | 1,894 | 215 | 363 | 4,511 | held |
| `plain` | 160005 | 268 | 263 | 1,426 | 157 | 430 | 6,430 | held |
| `nightly` | 160006 | 246 | 242 | 1,669 | 173 | 411 | 5,494 | held |
| `waves` | 160007 | 52 | 44 | 3,009 | 12 | 32 | 1,543 | held |
| `delivery` | 160008 | 77 | 44 | 363 | 12 | 26 | 1,187 | held |
| `disk` | 160009 | 13 | 9 | 2,240 | 277 | 883 | 10,212 | held |
| `partition` | 160010 | 12 | 8 | 2,366 | 300 | 971 | 10,600 | held |
| Total | | 1,116 | 999 | 14,967 | 1,373 | 3,515 | 44,477 | |

In the ninth run, 18 cuts of the power (seed 160011) lost nothing of 167 confirmations.

### Probes by hand on 7f6023c8

**Three cases broke a promise on that commit,** and none was among the README's known issues. None lost data or gave a wrong answer.

| promise | case |
|---|---|
| A11, B5, B10 | An earlier job had uploaded its reference, and the workers that held it then went down or lost their disks. Later jobs with that reference waited for them and failed, although their client had the file. |
| B7, E1, L12 | S3 answered 503 for five seconds as an output was delivered. `run` gave up after one second, with the status 1. It also gave up in an outage of 45 s, after which `fetch` worked. |
| B5 | An adopted file was given a new time by `touch` under a job. The job failed and called the file changed, though its bytes were not. The next job succeeded. |

Three lesser things were seen too:

- One worker of four without `--allow-stream` failed a `stream` job. That is [fixed](bugs/one-worker-refuses-stream-jobs.md).
- An empty output folder of mode 700, or an overwritten one, came back with the mode that the umask gives.
- A job with `--copies 3`, on three workers of which one was drained, still waited after three times its `--input-timeout`. It said why.
  That is meant, since the limit is for input and for room, and the guarantees now say so. In a repeat the job committed once the worker was undrained.

These held. Each is one way in, and no proof.

| promises | case |
|---|---|
| B1, B7, D2, D3, O8, O11, R1 to R6 | Three runs of nights over adopted, uploaded, shared and S3 files, with 1,579 edits. Each night overwrote the last, in a folder or on S3. There were 106 faults, among them old, empty and full disks, drains, flipped bits and restarts of the whole cluster. 205 commands were killed and repeated, and 86 paused. All 3,213 outputs equalled one machine's, and 2,320 had a base. |
| A2, A5, B7, L9 to L11, T1 | Random options over BAM, CRAM and SAM in the lab, under eight sets of three faults that each lasted 25 s. All 295 outputs equalled one machine's, and one more command ended with the same error status. The meter's peak was the three slots. |
| B5, B7, L2, L12 | The cluster was frozen, or had no quorum, for longer than `--input-timeout`. All schedulers or all workers died for 40 s in a delivery. |
| L10 | The disk of an adopted file's only holder was full or read-only, at the adoption, on the first night and later. All disks of workers and schedulers were full, also across a restart. |
| D1, D8, D9 | A file was extended, rewritten or swapped under its upload. Adopted files were moved, restored or linked, and their disk was replaced or mounted late. A worker came back with a replaced file's old copy. A first night met a restart and a restore. |
| B8, J2, S5, X9 | Three of five schedulers had old or empty disks. One that had missed 700 changes became the leader. A worker's disk was cloned, and two workers became one machine. |
| R5, R7 | A base was damaged, out of reach, or lost in a restore. Data sets were removed while a holder of their pileups was down or paused, or later came back with an old disk. |

Three of the four cases that broke a promise on ba68945f were run again, and held. The fourth, a revocation that the only worker had missed, is partly a known issue and was not run.
Access rights, HTTP, hostile requests, upgrades and Spark were not probed again.

### Rights, HTTP, tokens and upgrades on 0f3fecd5

A second independent check took up what that one had left, but for Spark, on a machine with a load of 100 to 300. **Two cases broke a promise,** and both are fixed.

| promise | case |
|---|---|
| X9 | [A follower whose disk stalled](bugs/stalled-follower-serves-a-revoked-credential.md) went on serving a revoked credential over HTTP. |
| O3 | [SIGUSR1, SIGXFSZ and their like](bugs/other-signals-leave-the-hidden-folder.md) left the hidden folder behind. |

These held. Each is one way in, and no proof. No hand-made request of the control protocol was sent, and X2, X12 and X13 were not probed.

| promises | case |
|---|---|
| E4, X4, X5, X7, X14 | The routes of the API on each of three schedulers, before and after a change of leader, as the owner, a stranger, a monitor, a worker and nobody. Malformed queries, a cancellation from another site, an unsharing during a long poll, and no quorum. |
| X3 to X6, X8, X10 | An analyst tried links, `..`, `/proc/self/root` and a folder with a similar name, in jobs and adoptions, and swapped an adopted folder for a link. She tried 25 commands on another's data and on the cluster, and 16 again after a share. Her `stream` program looked for files and credentials. |
| E5, L13, X11 | Extreme options, a full queue and huge adoptions. 3,717 connections sent garbage to all nine ports, beside 8,000 HTTP requests. Another analyst's jobs were right, and no node took over 40 MB. |
| J2, J3, J7, D11 | Two users raced with one token, and two inputs with another, while the leader was killed. All schedulers were paused under 134 submissions, of which 42 ended with the status 4. Their repeats left exactly 134 jobs. |
| V1, V2 | The disks and the backup of e0185c3 gave back uploads, adoptions, shares, the audit log and 13 outputs. From the backup, the repeats of two uploads that had been edited were refused, which is a known issue. A folder of an unknown format was refused and left unchanged, and nodes of e0185c3 could not join. |
| T1, T2, L9 | One new way into each of 14 bugs of slow disks and links, which their pages describe. Every transfer ended, and the meter's peak never passed the slots. |

## The repeat on 2c3524f9

An independent check made the runs once more on commit 2c3524f9, "List the newest bugs in the journal's index", with the seed 170001 and the same limits, on a machine with a load of 60 to 150.
Each was made once. **All nine held.** The recounted peak was never above the three slots.

| Run | Seed | Fault commands | Of those, under load | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `rollback` | 170002 | 235 | 213 | 2,023 | 240 | 420 | 4,876 | held |
| `restore`, five schedulers | 170003 | 239 | 202 | 2,105 | 246 | 419 | 4,892 | held |
| `plain` | 170004 | 250 | 246 | 1,476 | 163 | 446 | 6,216 | held |
| `nightly` | 170005 | 247 | 242 | 1,703 | 163 | 425 | 5,468 | held |
| `waves` | 170006 | 46 | 38 | 2,369 | 13 | 30 | 1,726 | held |
| `delivery` | 170007 | 66 | 36 | 245 | 10 | 20 | 720 | held |
| `disk` | 170008 | 12 | 8 | 1,984 | 239 | 778 | 9,698 | held |
| `partition` | 170009 | 12 | 8 | 1,996 | 236 | 747 | 9,028 | held |
| Total | | 1,107 | 993 | 13,901 | 1,310 | 3,285 | 42,624 | |

In the ninth run, 18 cuts of the power (seed 170010) lost nothing of 160 confirmations.
The simulator passed 10,000 new seeds, from 400000, on that commit.

The three cases that broke a promise on 7f6023c8 were run again, and held: the reference was sent again, the output was delivered after an outage of S3 of five seconds, and the job with a touched file committed.

The last five commits that changed the programs were read, and each was tried briefly by hand. **None broke.** Their pages say what was run. Each is one way in, and no proof.

- [A node waits for its predecessor's lock](bugs/restart-meets-a-dying-predecessor.md), and two live nodes in one folder are still refused.
- `--overwrite` spares [an input on FUSE](bugs/overwrite-through-an-overlay.md), and [an output that was adopted by a relative path](bugs/relative-lazy-adoption-leaves-no-note.md).
- [A mate without a name](bugs/nameless-reads-lose-bases.md) is refused, and CRAM that has dropped the names of linked mates is still counted.
- [Interrupted tasks](bugs/interrupted-tasks-remake-the-hidden-folder.md) leave no hidden folder.
- [A hangup](bugs/other-signals-leave-the-hidden-folder.md) ends a command that waits for S3.

## Independent testers, on ce109aad

Four testers who had written none of the code each took a part: the core, the clients and connectors, and in two halves the operator's tools. They read the code behind the promises,
and ran their own loads and checkers on the unchanged programs. **They found 21 new bugs,** several of which lose data or give a wrong answer with status 0, and an error in the guide. Each has [a page](bugs/README.md) that says who found it.

The tester of the core also judged every promise. The nine runs of this check held (seeds 180001 to 180009, with 1,141 fault commands, 1,211 jobs, 39,826 transfers and 18 cuts of the power).
Her own load had 3,092 faults and 3,831 jobs, with no wrong output, no loss, and no more transfers than slots. 94 promises held, many on one probe without load.
J1, J7 and B5 broke by her own finds, and 18 promises by known issues. X2, X12, E6 and V2 to V4 were not tried. The other testers' finds broke more, among them B2, O2, S7 and S8.

Seven further testers then attacked the fixes. They found that one could lose data after two restores, that another could leave files out, and several lesser regressions.
The pages say which were mended, and which were kept as a fix's cost.

## After their fixes, on be7c5991

An independent check made each run once more, with the same limits. **All nine held,** and the recounted peak was never above the three slots.
Small fixes came later, which these runs do not cover.

| Run | Seed | Fault commands | Of those, under load | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `rollback` | 190001 | 241 | 219 | 1,898 | 214 | 378 | 4,394 | held |
| `restore`, five schedulers | 190002 | 241 | 205 | 2,271 | 265 | 484 | 5,058 | held |
| `plain` | 190003 | 278 | 274 | 1,427 | 149 | 415 | 6,511 | held |
| `nightly` | 190004 | 245 | 240 | 1,721 | 167 | 395 | 4,919 | held |
| `waves` | 190005 | 57 | 47 | 3,065 | 15 | 35 | 1,872 | held |
| `delivery` | 190006 | 96 | 64 | 282 | 15 | 36 | 1,346 | held |
| `disk` | 190007 | 12 | 8 | 2,268 | 271 | 914 | 12,522 | held |
| `partition` | 190008 | 12 | 7 | 2,269 | 278 | 872 | 9,746 | held |
| Total | | 1,182 | 1,064 | 15,201 | 1,374 | 3,529 | 46,368 | |

In the ninth run, 18 cuts of the power (seed 190009) lost nothing of 167 confirmations.

## An independent tester, on 423b4b70

An independent tester made the nine runs with the seeds 205001 to 205009, with 1,149 fault commands, 1,234 jobs, 42,669 transfers and 18 cuts of the power.
Six held at once, two were repeated because they had no S3 server, and one because a stray kill from outside hit a client.
The tester's own further loads had 9,443 faults and 6,748 jobs, with no wrong answer and no transfer beyond the slots.
Of 121 promises 90 held, 26 were broken by known issues and 7 by **the tester's five new finds** (only S1 by nothing else), and X12 and V2 to V4 were not tried; **two other testers found 16 more bugs.**

## After their fixes, on 9a2615e0

An independent check made each run once on commit 9a2615e0, "Record the attacks on the latest fixes, and what they leave open", with the seed 215000 and the same limits, on a busy machine.
**All nine held,** and the recounted peak was never above the three slots.

| Run | Seed | Fault commands | Of those, under load | Calls | Jobs | Folders compared | Transfers | Verdict |
|---|---|---|---|---|---|---|---|---|
| `rollback` | 215001 | 246 | 224 | 1,981 | 236 | 395 | 4,631 | held |
| `restore`, five schedulers | 215002 | 242 | 206 | 1,945 | 217 | 399 | 4,539 | held |
| `plain` | 215003 | 248 | 242 | 1,324 | 136 | 401 | 5,631 | held |
| `nightly` | 215004 | 266 | 262 | 1,741 | 168 | 424 | 4,981 | held |
| `waves` | 215005 | 47 | 39 | 2,748 | 14 | 35 | 1,926 | held |
| `delivery` | 215006 | 85 | 33 | 249 | 14 | 31 | 857 | held |
| `disk` | 215007 | 13 | 9 | 1,943 | 220 | 719 | 9,051 | held |
| `partition` | 215008 | 12 | 8 | 2,096 | 247 | 788 | 8,939 | held |
| Total | | 1,159 | 1,023 | 14,027 | 1,252 | 3,192 | 40,555 | |

In the ninth run, 18 cuts of the power (seed 215009) lost nothing of 204 confirmations.

The 145 scripts that first showed the bugs of e0185c3 were also run once each. **144 held, and one did not.** Those that held are 32 of 33 for lost data, and all 38 for
wrong answers, 30 for what one user can do to others, 22 for faults, 14 for transfers and 8 for requests.

The one is that of [a repair with syncs of 4 s](bugs/slow-syncs-stop-repair.md). It allows 165 s for the second copy, which had taken 137 s before. That bug has not returned:
when the scene was set again to time each blob, the bytes were sent once, and the repair ended after 169 s. But its receiver is a restarted worker without blobs, and such a worker now
[syncs its membership again](bugs/worker-is-idle-until-its-membership-is-synced.md) before it names the first. That is eight more syncs there, or 32 s. Side by side, the first blob
was named after 18 s on 423b4b70, and after 49 s on this commit. So the data set had only one copy for that much longer.
Those syncs have since been made to run at the same time, and that repair takes 142 s.

On 07597f57, which has that change, an independent check made the nine runs once more, with the seeds 225001 to 225009. **All nine held,** with 1,166 fault commands, 1,414 jobs
and 45,826 transfers, and 18 cuts of the power lost nothing of 165 confirmations. Of the 145 scripts, 143 held on a very busy machine. One set no scene. In the other, an analyst who
fills her quota with lazy adoptions got no answer to the 85th, as had happened once under load on 423b4b70. That was not traced. Both held when they were run again on a quieter machine.

## What these runs do not show

They judge only the promises for which the list names "the check" or "the power cuts". The others rest on the project's own tests, and
were not checked again from outside but for the probes above. Among them are misread input, hand-made and oversized requests, revocations, the audit log, HTTP
and Spark. One rule has become more lenient: since a restart of *most* schedulers now sets blobs aside, the check gives `admin purge`
after that too, before it demands that no blob is left.
