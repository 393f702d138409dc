# Three independent tests of df2fab9d

Each worked from the promises and the list of known bugs, on the unchanged programs. The numbers of promises are those of that list, which `checker/PROMISES.md` now has too.

## Clients' requests under faults

| Checker | Seeds | Requests | Faults |
|---|---|---|---|
| Its own, which compares with runs on one machine | 7101 to 7122 | 40,318, with 6,675 jobs | 761 on nodes, of which 87 were power cuts; 4,021 damaged or deleted files |
| `checker/` | 910901, 910905, 910906, 910910, 910912 to 910914 | 11,329 | 1,363 |
| `checker.power` | 910909 | 185 confirmations | 18 |
| torture | 7123 | 5,136 | 60 |

The last three reported nothing. No run had a wrong count, a lost output or too many transfers. That clears no known bug, since the load mostly avoided their triggers.

| Verdict | Promises |
|---|---|
| Broken by a new find | B7, B9, B11, C6, C7, D1, D3, E1, L11, W2, W3 |
| Held | B1 to B6, B8, B10; A1 to A4, A7, A8, A16; R1, R4 to R6; C1, C2, C4, C8; Q1, Q3, Q6; W1, W5, W6; J1, J2, J4, J5, J7, J9; D2, D4, D5, D7, D9, D10, D13; S1 to S4, S6, S8, S9, S13; O1 to O5, O11 to O13; T1 to T5; L2, L4, L7, L10, L12, L14; E2 |
| Not tried | A9 to A11; R3; C5, C10; J3, J8; D6, D8, D11, D15; S7, S14; O7, O10; T7; L5, L6, L13, L16; X1 to X3, X9 to X14; E4 to E7; V1 to V4 |
| Tried in part, and held there | all others |

It found six bugs: two in withdrawals after a readmission, two in `changes.tsv`, [a shared folder that was called empty](bugs/shared-folder-was-called-empty.md), and look-ups over a cut that stall a user's jobs. The last is open.
In seed 7122 a data set stayed at one copy for 270 s. A fault probably destroyed a copy during its adoption, but that was not shown.

## Clients and connectors

It found seven bugs: three in overwrites, two in the comparison of lazily adopted copies, zeros for an indel that the reads show unshifted, and a withdrawal that was made but reported as not made.
Nothing new came of 1,055 jobs from Python and 2,060 HTTP answers under kills and pauses, 80 Spark shuffles under 40 faults, about 115 random histories of a store, or a fault at each of the 95 requests of an overwrite on S3.
It did not try NFS, a lowered slot count, workers that write to S3 under faults, or killed Spark executors.

## The operator's tools

It found eleven bugs, of which six lost data. Three of those were in stores after a restore, a rollback or an expiry. The others were [an abandoned restore](bugs/abandoned-restore-overruled-the-cluster.md), third copies that left no room for second ones, and a cut that starved repair.
About 170 random steps of an operator under 297 nights and uploads, 42 restores of stale backups, and 32 moves and rollbacks of schedulers lost nothing.

## Leads that nobody has followed

- `store-copies 2` may lower a version that was committed with `--copies 3`.
- The holder of a damaged copy is not logged, so a new leader may call it drained while it is down.
- A drain's mark on an adopted copy can recur after a restore.
- `adopt --shared` while racks are down records only the workers that are up.
- On nearly full disks `data put` stands still and gives no reason.
