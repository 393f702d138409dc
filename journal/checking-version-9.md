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

## Why the rows of an unlisted indel are still called apart

Two ways were read through, and neither was built.

| Option | Why not |
|---|---|
| The leftmost spelling that has a row takes the call | Which rows exist depends on the whole cohort. A new sample's row would change the calls of old samples in another row, which a night's changes do not list. |
| The client sends each row the others' reads, as for `--carriers` | That is a cell for each sample and each such row. A `.pgen` of a whole genome would not fit in any request, and whole outputs would stay as they are. |

What is left to try is to give every row of an indel the call from all spellings. That follows from the reference alone, but each reducer would have to read ahead in every repeat that has a row.
