# Checking the cohort store from outside

The store, `--deliver changes`, shards, the takeover of a delivery and a new map all landed in one day, and no run of the independent check was aimed at them.
[`checker.nights`](../checker/README.md#nights-on-a-cohort-store) is. Its author wrote none of those changes.

## Choices

- **Right answers come from samtools,** since the map was new too. Counts add up over lanes, so 36 lanes are counted once and any cohort's table is a sum of them.
- **Edits race with nights,** so a job may rightly have counted any of several states. The judge demands that one of them explains every folder that the job ever gave.
- **Erasure is judged on the disks,** and not by the status. Both findings below had a status that showed nothing pending.
- **The clients rest** for a third of the time, since a store is filled and merged only while the cluster is idle. The record does not show how many faults met a merge.

## Findings

No run had a wrong answer, a lost output, a leak to another user or an exceeded slot.

1. **Downloads left their selections in the workers' trash,** with an erased sample's name and counts. That needed no fault. After a restart of all schedulers they were set aside instead. Fixed in 19ef36dd.
2. **Blobs of a job that is under way when all schedulers restart are set aside, and outlive an erasure.** That is deliberate, since a rolled-back log may have committed them, and the manual now says
   to purge them. The store's status does not show them. The check at first demanded erasure without a purge. It now purges, but only once every remaining trace may be such a blob: a purge also empties the trash, and
   would have hidden the first finding. Since then the log [knows the files of each append](cohort-store.md#erasure), and the check has no purge any more.
3. **Removing the last delivered output can lose a withdrawal.** Drop a sample, remove that output as the recipe for erasure says, and run a night. It warns, counts from `none` and calls everyone new, so no
   `changes.tsv` says that she went. Each file is true to its own `#since`, and the judge allows it.
4. A fetch that raced the removal of its output once blamed "a malformed blob", and advised `--reuse none`.

## Runs

All ran on a busy machine. A is a quick build from about ca13256a, and B an optimized one of 10261d68. C is a quick build with the fix of the first finding, and D an optimized one of e32aeffb.
Only the runs on D could purge, and all but seed 1 did.

| `checker.nights`, seed | Shape | A | B | C | D |
|---|---|---|---|---|---|
| 180004 | 80 s | finding 1 | | held | |
| 180005 | 150 s | | finding 1 | finding 2 | held |
| 180007 | 150 s, 3 cohorts, 12 workers of 2 threads, 2 Mbit/s | | findings 1 and 4 | held | |
| 180010 | 200 s, 6 workers, 2 slots of 1 Mbit/s | | finding 1 | finding 2 | held |
| 180012 | 150 s, 3 cohorts, 6 workers, 2 slots of 2 Mbit/s | | | finding 2 | held |
| 180013 | 45 s | | | finding 2 | |
| 180014 | 45 s | | | held | |
| 180016 | 80 s | | | | held |
| 1, as in `make test` | 45 s, about 45 CPU seconds | | | held | held |

The five runs on D had 626 faults, 644 commits and 1,099 folders. Seed 180003 showed only two mistakes of the checker: a sheet must name every file, and `--shared` takes no files.

| Other runs | Seed | Build | |
|---|---|---|---|
| `--nightly 3 --also users edits` | 180001 | A | held |
| `--also racks replacements roll-call refusals unshare admission trash` | 180002 | A | held |
| `--aim-at delivery`; `--aim-at waves` | 180008; 180009 | B | held, with only 5 and 11 jobs |
| `--nightly 2 --also edits lazy-adoption links overwrite users rollback` | 180011 | B | held |
| 105 nights without faults, byte for byte against 43c42085 on one machine, with CRAM, genotypes, ploidy, sites, cohort thresholds and `--pooled`. That script was not kept. | 180006; 180015 | A; B | equal |

## Can the judge fail?

Its tests have 20 forgeries. A real record that held was also falsified in five ways: another version's table, a withdrawal left out of `changes.tsv`, a baseline that was never delivered,
one slot fewer, and a guest who was served. The judge named the right promise for each.

## A small job that was late once

In one run of CI on a3eebbfb, the first small job of the slow disks' case `uncached-100` was delivered after 4.3 s, against a limit of 3. It did not recur in 128 tries, whose slowest took 2.9 s.
The 2 s that were lost fit an executor's first read, which had no limit until it had proved slow. That read now has 64 KiB, after which the slowest of 48 tries took 2.5 s. The cause is not confirmed.

## Look-ups, withdrawals and uplinks

These came a day later, with stand-ins, spare pileups and several disks. [The mornings](../checker/README.md#mornings) and the options for hardware put them under the same faults. Seeds 190001 to 190038 ran on a busy machine, on five builds.

| Seed | Finding | |
|---|---|---|
| 190023 | **A wrong answer.** After a readmission that changed no file, an older output gave coverage and alleles without a row from a cohort that had her. | Fixed in a419fd59. |
| 190023 | A night over regions could not tell its changes since a job that had read the whole genome's store. | Fixed there too, but not for `--only-sites`, which the nights do not run. |
| 190013 | An adoption from shared storage said that copies differed, if a worker left while it hashed. | Fixed in ec244413. |
| 190005 | A withdrawal failed if the newest output was removed meanwhile. | Fixed. |
| 190009 | Those who share a file with a withdrawn sample count as changed. | That is meant. The manual now says so, and the judge demands it. |
| 190005 | Later pileups of such a file list her name among its read groups. | The judge allows that list while the file stays, and demands that all earlier files with her name go. |

No run lost an output, gave a guest more than her share, or overfilled a link. The weighed peaks from the captures, rounded up, were the meter's.
The record does not show how many splits had several threads, or that a withdrawn sample had spare pileups. It shows only that spare pileups were sent in the runs with slow disks, and that none of hers was left.

## Frequencies, subsets and Parquet

Nights now also call genotypes or count some of the samples, and look-ups ask for frequencies or for Parquet. The judge calls each genotype from samtools' counts by the manual's model.
These take the place of other requests, so the load lasts as long as before. Seeds 200005, 200006 and 200008 to 200010 broke no promise.
