# Checking version 9

Three independent tests of 64934bcd took an hour each: the core under load, the clients, and the operator's tools. They saw no wrong count and no breach of the slots. They found 22 bugs, most of them where an export meets an archive, a relabel or a restore. Each has a page under [bugs](bugs/README.md), or a row in [the known issues](../docs/reference/known-issues.md).

## The slots during a failover

Both benchmarks ran once on 32 cores, untimed, and gave the right answer.

| | Workers | Transfers that waited when the leader died | The meter's peak, and the slots | All slots were full again after |
|---|---|---|---|---|
| `failover` | 400 | 121,477 | 48 of 48 | 3.8 s |
| `wide-failover` | 1,000 | 747,273 | 120 of 120 | 87 s |

In the second, transfers resumed after 6.9 s, but used only 30% of the slots. That machine was overloaded, so the run shows the bound and not the time.

## What held

- A load with a checker of its own ran under kills, pauses, partitions, wipes, rollbacks, full disks and lost racks. Its largest runs had 700 workers, a first night of 100,000 files, and `run --adopt` of 50,000 files on 200 workers with a rack killed.
- The project's checker held in nine runs with new seeds, and through 30 power cuts.
- About 250 random runs of an operator's steps agreed with a model, and version 8's cluster, backup and export went through withdrawals, restores and imports.
- About 150 random questions agreed between a folder, a store and a plain job. About 175 random histories gave no wrong changes.

Under faults, nothing was checked on S3, and nor were the promises of Spark, of upgrades and of cohorts in a folder.

## Leads

None of these has been traced.

- `make test-years SEED=90417` complained of [a corrected header](bugs/corrected-header-was-refused-for-a-reserved-name.md), which is mended, and of an expired output that a relabel erases unnamed, which is not.
- The checker's `stalling-disk` with seed 7746 found two blobs without a copy. That looks like a race between its two scans of the disks. Its `mates` with seed 8813 met a refusal of an indel that the judge does not expect.
- A night that fails for duplicate reads still gives the duplicate to the next export, which then cannot erase or be imported until the file is dropped. A readmission in an export with older options blocks later erasures there.
- A moved export of version 8 refuses a relabel of the cluster's, and the import's advice leads back to that export.
- `data adopt --input-list` refuses over 1.05 MB of names, which the limits do not state.
- `cluster down` sometimes leaves a file of `chunk-hashes`, for which the next `cluster up` refuses the folder.
- Python's `coverage(thresholds="20")` is read as 2 and 0. Malformed parameters of the HTTP API get no `error_code`.
- With an indel whose spellings straddle a job's `--regions`, `--de-novo` gave 32 lines where the whole job gave 34.
- By reading, a delivery's bands ignore the worker's memory. `MAX_REMEMBERED_DROPS`, `MAX_FORMER`, `MAX_AWAITED_REMARKS` and `MAX_GAINED_CONTIGS` drop things in silence.

## What the reviews of the fixes found

A review of nine of the fixes found six faults in them, two of them serious: [a trap](bugs/failure-in-a-trap-goes-unseen.md) could blind the watch of a whole script, and [an export's way back](bugs/trial-binds-an-export-to-its-reference.md) worked only on its own test's input.
Both tests had used the one shape of input that their author had in mind.

## What a test of the fixes found

Two independent tests of the newest fixes found eleven regressions against 64934bcd. The worst [let renamed reads count twice](bugs/recalibrated-lanes-and-deep-panels-are-refused.md), and its cause was taken out. These ten are open, and none of their remedies has been built.

| Regression | Cause | Remedy to try |
|---|---|---|
| After a restore, an export does not follow the drop of a file that had returned. | The restored count of returns is lower than the folder's: `folder/src/carrying/drops.rs`. | Raise the present files' counts at a restore. |
| A lost withdrawal also takes its sample from another user's new data set of that name and those files. It was seen in one run. | `may_stand_for` accepts any user. | Accept only the owner or an operator. |
| Two accepted pieces are refused when a third file of their sample comes, also after an upgrade from version 7. | `sharing_pair` in `read_sample/exact.rs` does not know which files are new. | Keep the new files' numbers in `Suspects`, and judge only pairs with one of them. |
| `cohort add` fails if an old file of the sample is in Glacier, or cannot be read. | `folder/src/same_reads.rs` passes on the old files' errors. | Open each alone, and take one that fails as not at hand. |
| One bad byte in manifest 256 of 322 locks a folder's cohort. Before, only `verify` failed. | The tip is a patch, whose bases lie far back: `json_in` in `folder/src/chain.rs`. | Keep the tip's whole JSON in its receipt, which each commit replaces, and let `Tip::find` use that. |
| Batches that share a control sample refuse each other's bad files. | `overlaps` in `catalog/src/jobs/bases.rs` takes one common label for the same cohort. | Demand half of that output's labels or counted files. |
| A copy that is being put back fails jobs as changed. | `beginnings.rs` takes a failed or stuck hash for other content. | Say so only for a length that is not shorter, or for two hashes that differ. Otherwise go round the copy, and warn. |
| One disk with `EIO` fails every night. Before, the night committed after 7 s. | This was meant: `Verdict::Faulty` in `job/cohort/verdicts.rs`. It stops unattended nights, though. | Judge the file as unchecked once the errors have lasted, as for a holder that hangs. |
| A hung mount costs each job without a store 30 s, not 10. | `other_copies.rs` waits anew in each job. | Remember the worker whose examination is stuck, and warn. |
| A large disk that was briefly full is passed over for a tiny one. An upload took 13 s in place of one, in one run. | `note_failure` sets `refused_at` for any full disk. | Set it only for a quota or a lack of inodes. |

Promise C3 of the checker, that a night opens no old file, no longer holds for the old files that are compared with a new one. A failed redirection in an `EXIT` trap's function still goes unseen, as before.

The changed tests were read too. `the_maps_end_soon_after_the_loss_of_a_rack` is an expected failure that any slow seed satisfies, so it guards against no slowdown.

## Why the rows of an unlisted indel are still called apart

Two ways were read through, and neither was built.

| Option | Why not |
|---|---|
| The leftmost spelling that has a row takes the call | Which rows exist depends on the whole cohort. A new sample's row would change the calls of old samples in another row, which a night's changes do not list. |
| The client sends each row the others' reads, as for `--carriers` | That is a cell for each sample and each such row. A `.pgen` of a whole genome would not fit in any request, and whole outputs would stay as they are. |

What is left to try is to give every row of an indel the call from all spellings. That follows from the reference alone, but each reducer would have to read ahead in every repeat that has a row.

## What the fixes cost

The lab's `first-night` and `growing-cohort --samples 5000` ran with seed 771203 on 32 cores, in turn on 64934bcd and bc781b44, three times each. Only the first pair had a quiet host, so a cost of a few percent cannot be ruled out. All eleven runs that ended had the right answer, and the lab's calibration refused the twelfth.

| The quiet pair | 64934bcd | bc781b44 |
|---|---|---|
| `first-night`, delivered | 72.1 s | 71.7 s |
| Its CPU | 206 s | 209 s |
| A night on 5,000 samples | 0.67 s | 0.71 s |
| The first count of those | 10.0 s | 9.5 s |

The planner chose one stage in five of the six runs of `first-night`, and in all three of bc781b44. That moved 424 MB. The one run with two stages moved 97 MB, and took 51 s on a busy host. So charging one stage for its transfers has not mended the choice there. The cause is not traced.

## What CI found in the merged fixes

- The count of a file's returns broke the replay of 895 of version 8's recorded logs. It was kept under the old rules until the upgrade, and a file that was replaced by itself counted as a return, which moved the table's revision. Returns are now counted at the end of an edit, and forgotten after each entry of version 8.
- Three modules used a layer above their own, and were moved.
- The mirrored histories demanded that no export is owed after a withdrawal. One whose old versions may hold her now is, so the test demands that, runs the sweep that the warning names, and then demands that nothing is owed. It does not check that the warning is due.
- Two tests had input that the fixes now treat otherwise: a filter on indels without a reference, and a header of 4,097 read groups. Their input was changed, and their assertions were not.
