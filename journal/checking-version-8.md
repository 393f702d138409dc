# Checking the mechanisms of version 8

An independent check put stacked sums, the index of calls, filters, shared storage, writing ahead, late holders, handovers and sweeps into [the load](../checker/README.md), and judged the
record against C16, C17, D20, L23, O17, Q11, Q12 and T11 beside [the older promises](../checker/PROMISES.md). The machine had 32 cores and a load of 100 to 480. The seeds were 4101 to 4118.

## The runs

The optimized programs of 81ac85db:

| Run | Faults | What it met | Verdict |
|---|---|---|---|
| The mornings, on mixed hardware | 62 | 51 commits, 82 look-ups | held |
| Two mornings with all of `--also` but `sweeps` | 342 | 8 stacked versions, 98 look-ups with filters, 118 within a worker's pause, 9 recounts of shared files beside a killed rack, 17 handovers, 16 old sums that were made again | held |
| The mornings with `filters sweeps` | 111 | 87 look-ups with filters, 27 layers of the index, 376 turns, 10 changes after a killed client | one needless refusal |
| Three checks with `sweeps` | 559 | 3,793 turns; the recounted peak never passed the 3 slots, or an uplink's one | held; one run met no cancellation, which it was to |
| Six checks with `handovers`, `writing-ahead`, the owners' stories or waves | 1,019 | 80 deliveries that wrote ahead, 19 handovers; 3 such clients killed and 4 such jobs cancelled in the two aimed runs | held, after a repair of the check's reader |
| The years | 230 | 1,171 commits, 2,980 look-ups, 6 restores | one wrong list of changes, needless refusals, and 3 minutes that prove nothing |

Programs of b22aaa46 at a low optimization, in which old versions keep their sums:

| Run | Faults | What it met | Verdict |
|---|---|---|---|
| The mornings with `filters sweeps`, on the seed that had failed | 109 | 71 look-ups with filters, 319 turns, 18 changes after a killed client | held |
| The nights | 134 | 149 commits, 11 changes after a killed client | three needless refusals |
| The mornings with all of `--also` but `sweeps` | 195 | 5 stacked versions, 69 look-ups with filters, 6 recounts, 9 handovers | a name outlasted its erasure |

With both wrong lists fixed, the nights and the mornings held for 60 s each, with 137 faults and 178 commits. With only the first fixed, the chapters `restore` and `two-restores` had 3 restores and 115 commits, and raised the last alarm below.

## What was found

| What | Cause | State |
|---|---|---|
| Changes omitted a withdrawn sample, after a backup, a withdrawal, a restore and the removal of the last output. | The withdrawal that the restore repeats withheld the reads before their label was noted, so the member seemed to have had none. | Fixed |
| Changes omitted a sample whose file a relabel had given to a withdrawn one, if the last output was removed. This was found by trying the other ways to withhold reads. | The same. A file that lacks some of its marks now has no known columns. | Fixed: the night asks for `--since`. |
| A night asked for `--since` because of removed changes that later ones had replaced, or that a whole output had followed. | The catalog forgot those versions, and still allowed for them. | Fixed |
| A night asks for `--since` if a file was dropped between the acceptance of earlier changes and their delivery, and that output is removed. The runs met it after changes with `--regions`, which have a store of their own. A withdrawal in that time does the same without them. | A dropped file's labels are noted only for versions whose delivery has begun. | Fixed: the job's record holds those labels until its delivery begins. It came twice in 149 commits. The night still asks if the file left while the job ran whose sheet was the first to name it. |
| A sheet gave a file's only read group to a withdrawn sample, and a later withdrawal dropped the file. The name in its header stayed in one blob and three trashed ones. | Two outputs that had the file as an empty member were still kept, and so was [its record of read groups](bugs/withheld-files-header-stays-in-the-trash.md). | Fixed: such a record has only hashes. |
| The recount of transfers showed 16 in 3 slots when a job swept. | The check took a sweep's asks for data. | Fixed in the check |
| The check could not read a piece of a VCF without rows. | It gave tabix no region. | Fixed in the check |
| In the years, a withdrawal asked for `--confirm` since a sheet had joined reads of a file that had left. | The check does not answer that refusal, which is older, and took the sample for withdrawn. Every further alarm of that run came later, and none named the other cohort. They were not traced one by one. | Open in the check |
| After a restore, changes counted from before a delivery that had been confirmed just after the backup. They added up. | The judge does not allow for a restore that loses only the confirmation. | Open in the check |

## Not tried

No client can see whether an answer came from the index, or from a second holder, or which worker had hashed a shared file. The counts show only that the occasions arose.
No sweep broke, and no part that was written ahead had to be made again. Filters met only jobs with genotypes, and no named alleles. Files of alleles, pgen, kinship, `--de-novo`, `--background`, S3, a cohort
in a folder and a loss of power were left out. None of the new `--also` is in `make test`, and the whole years were not repeated after the fixes.

## The second check

This one put old versions without sums, mates in a store, exports and imports, bad files, SIGTERM, maintenance and compute-only workers into the load, as A27, C18, C19, F1, F2, L24 and L25.
The programs were those of e812a1fc, optimized except in the first three runs and one of the new loads. The machine's load was 100 to 370. The seeds were 1 and 5101 to 5123.

| Run | What it met | Verdict |
|---|---|---|
| The nights five times and the mornings four times, as in `make test` | the strict erasure of the registry, in each | held |
| The runs `faults`, `owners` and `rules` of `make test` | | held |
| The registry alone, without faults, closed after 1 to 18 scenes of the two seeds that `make test` gives it | 1,741 acts, 36 erasures | a withdrawn sample's reads came back, from the 17th scene of one seed on |
| The mornings with all new loads but `old-versions` | 240 faults, 96 commits, 9 exports and imports read, 4 nights that set files aside, 28 stops, 6 spans of maintenance | 8 adoptions failed |
| Two mornings with all new loads but `compute-only` | 254 faults, 83 commits, 13 versions dropped their sums and 6 got them again, 5 exports and imports read, 31 stops | no wrong count; one look-up failed; the first run raised two false alarms |
| The years, stopped in the fifth of 12 chapters | 115 faults, 464 nights, 1,941 look-ups, 2 restores, a mix-up | the promises about nights and the registry held so far; the packets were not judged |

| What was found | Cause | State |
|---|---|---|
| A sheet gave a late file to a withdrawn sample. A copy of it under another name was let in, and counted under its header's name. So it was at a1fe2248 too. | The record of a copy went by the header again, except for lanes that a withdrawal had taken. | Fixed: such a copy stays out, and that of a shared file lacks those reads. Only a unit test has run it. |
| A compute-only worker whose root was not shared failed the adoption of files on other workers' disks. | Its refusal to list counted like a holder's. | Fixed, but the run was not repeated |
| A look-up in a version without sums failed after 2 s, while a rack was killed just after a change of leader. | Making the sums again is given up after a few tries, even if they only lacked a worker. | Fixed: while a worker is missing it is tried until `--input-timeout`. |
| After a restore, stores showed 0 copies for three minutes, while every output had three. A purge ended it. | It seems that a store counts lost batches which it keeps only for a newer backup. | The years now wait for the versions' copies before the purge, as the manual says, and for the stores' after it. A store no longer counts a batch that no file and no output needs, but the years were not run again. |
| After a restore, each act of the registry waited three minutes. | It waited for the holders of outputs that it had removed since the backup. | Fixed in the check |
| Blobs outlasted the erasure of everyone. | They were the packed reference, which a store with large sums now keeps. | The check lets that blob stay, and still searches it for names. |

The years now confirm the withdrawal of a person whose file a sheet has rightly joined, and the judge allows for a restore that loses only a delivery's confirmation.

**Not tried:** the power cuts, the lasting faults, the slow disks and the paused reader; the fixes above on real processes; mates in different files or with indels; exports to S3, with sheets, or with withdrawals in the folder;
an import into a data set that has files; the new loads together with a restore; and whether maintenance really spares a repair.

## The last check

This one added three loads that had been missing: a cohort in a folder and on S3 (K1 to K4), cohort stores under the power cuts, and `--also crowd stragglers`. A crowd's 544 adopted files make a large round of the ledger,
and give each worker about 120 copies to vouch for. All programs were optimized, and the machine's load was 100 to 420. The seeds were 6101 to 6505. In a folder, a fault is a killed or paused command, a power cut or a broken connection.

| Programs | Run | Faults | What it met | Verdict |
|---|---|---|---|---|
| 33f73e0a | The years, which had never been played to the end on this format | 194 | 1,061 commits, 2,429 look-ups, 6 restores | **3 of 494 lists of changes left out a column** |
| ebbb1a2e | The years, twice | 372 | 2,063 commits, 5,478 look-ups, 12 restores | 1 of 940 lists did so in the same circumstances; one with two needless lines; two false alarms |
| | Eight main runs: sweeps, rollback, restore, waves, delivery, writing ahead and both lasting faults | 1,082 | 685 commits | held |
| | The nights, and three mornings that between them had every `--also` | 835 | 369 commits, 744 look-ups, 4 crowds | held |
| | The power cuts with `--cohorts` | 27 | 315 confirmations | held |
| | A folder, and S3 | 967, with 31 power cuts | 292 whole tables, 74 folders of changes, 50 plain runs | held |
| fb72debc | The years | 174 | 1,108 commits, 2,920 look-ups, 508 lists of changes, 6 restores | no wrong answer; one needless refusal |
| | Six main runs: as above, without the lasting faults | 1,069 | 377 commits | held |
| | Two mornings that between them had every `--also` | 507 | 166 commits, 500 look-ups, 2 crowds, 23 raced reduces | held |
| | The power cuts with `--cohorts` | 18 | 201 confirmations | held |
| | A folder, and S3 | 675, with 21 power cuts | 198 whole tables, 68 folders of changes | held |
| 11e0fbfb | Three chapters of the years | 65 | 414 commits, 974 look-ups, 2 restores | no wrong answer; two needless refusals |
| | A main run, and a morning with all of `--also` but the two new ones | 481 | 190 commits, 352 look-ups | held |
| | The power cuts with `--cohorts` | 18 | 205 confirmations | held |
| | A folder, and S3 | 461, with 18 power cuts | 205 whole tables, 71 folders of changes | held |
| 2537292f | Those three chapters, on the same seed | 67 | 419 commits, 935 look-ups, 2 restores | held |
| | That main run, that morning and the nights | 598 | 315 commits, 238 look-ups | held |
| | The power cuts with `--cohorts` | 18 | 194 confirmations | held |
| 271f9654, the last code | That main run, that morning and the nights | 613 | 252 commits, 213 look-ups | held |
| | The power cuts with `--cohorts` | 18 | 201 confirmations | held |
| | A folder | 255, with 16 power cuts | 87 whole tables, 33 folders of changes | held |

Both runs of `writing-ahead` broke no promise but exited with 1, since they met no job that was cancelled after writing ahead. So that half of O17 was not checked here. **No run of all the years has ended without a complaint.**

| What was found | Cause | State |
|---|---|---|
| Changes did not list a column of the job that they counted from as withdrawn. That job had a sheet, and its output was removed. A restore had lost a relabel, another sheet had renamed the files, and one of them was erased. | The restore puts every name in doubt, so the next sheet may move reads without a relabel. Only a relabel marked earlier jobs as having other names than the recorded ones. The first try at a small case erased no file, and passed, since the ledger still had the names. | Fixed in 55382c7e. The small case now asks for `--since`. |
| A night asked for `--since` because of removed changes with other regions. | 66bd9012 took any other store for a possible pool. | Fixed in 2537292f |
| Changes since a kept ordinary output listed two unchanged samples as changed. That output had reused one that was made while two workers were destroyed, and a restore followed. | Not found. Reading from a stand-in, and from copies that were put back, did not cause it in a small case. | Open, once in about 2,300 lists of the years |
| A night asked for `--since` because of removed changes that had no sheet. A restore had repeated the withdrawal of one of their samples. | Not found. It may be the rule that a file which lacks some of its marks has no known columns. | Open, once in about 5,000 commits of the years |
| A night was refused six times for its sheet. | The check's owner and reader undid each other's relabels. | Fixed in the check: they take turns. |
| A listing called a file unknown after a restore and the repeated relabel. | A sheet had given that file to a withdrawn sample, so the repeat had no line for it. The listing was right. | Fixed in the judge, which now demands this, with four new forgeries |
| A crowd's deleted copy seemed to get no stand-in. | The new check looked on the wrong disks. | Fixed in the check |

The new judge of folders at first allowed no refusal. It now allows those that the manual describes, and only while a withdrawal, a sweep or an earlier try explains them. The changes to both judges were read by nobody but their author.

The rewritten manual was compared with that of 33f73e0a. The checker's list had lost no promise. The guarantees had dropped or softened seven points, such as hanging holders and the shells that are watched,
and the operator's guide only *meant* releases to work together. Those are back. The list has gained the folder's promises, and V2 now has versions 6 and 7. V3 says that neighbouring releases work together from version 6 on, but coming to version 8 needs a full stop.

**Not tried:** the years, a crowd and S3 on the last code; upgrades, `--pooled`, the slow disks and the paused reader; a cluster that reads S3; a crowd together with a restore, or with a rewritten file; sheets and questions in a folder; and a disk that tears or reorders writes.
No client can see whether a ledger's copy was computed, a list was vouched for, a third copy waited or an executor was shared, so the counts show only that those occasions arose.
