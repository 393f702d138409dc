# Checking the promises of version 6

**Problem.** Version 6 promises racks, third copies, a trash, `DIR.previous`, the roll call, the refusal of duplicates, rights at every use and the admission of
empty schedulers. Of these, [the independent check](../checker/README.md) judged only third copies. Its demand that removed data leaves no blobs had also become weaker, since a blob can now leave `blobs/` for the trash.

**What was added.** There are seven more words for `--also`, whose expectations come from the documents alone. Every audit now destroys two workers or a rack, and looks in the trash after it has removed
everything. Unless the schedulers have gone back, one worker is down during that removal. The new stories have a run of their own in `make test`, which took 90 s, so the older runs keep their load.

## Findings

**Removed data stayed in a trash.** `data rm` overtook a repair, and the copy arrived after the leader had forgotten the blob. If its receiver had ever served a log that was later
replaced, the leader took it for a copy that the other log might have confirmed, and sent it to the trash for seven days. That rule is meant for a worker that was down. The leader now
remembers which removed blobs it was sending to such a worker (e561255a, `a_repair_that_a_removal_overtakes_leaves_nothing_in_the_trash`). Three of four long runs that went back showed it before the fix, and none afterwards.
No run lost data, gave a wrong answer or exceeded the slots.

**The check itself was wrong three times.**

- The demand that rolled-back schedulers list what they then knew left out every data set that was ever removed. The audit removes all, so it had demanded nothing. It now leaves out only those removed by then.
- The first look in the trash compared whole file names with blobs' ids, and could never match. A run with `trash` now fails unless it sees a known blob there.
- The second took the trash's clock, an empty file, for a blob that a purge had missed, and failed four runs for that.

## Runs

All ran on 32 cores at a load of about 100 to 210, with three slots. The meter's peak was 3 in each. *Before* is 22b25f9c, and *after* is 26638e21 with the fix. A fault's remedy counts as a fault.

| Run of `checker/all.sh` | Build | Seed | Faults | Jobs | Transfers | Finding |
|---|---|---|---|---|---|---|
| `rules` | before | 160010 | 348 | 192 | 4,031 | 2 removed blobs in a trash |
| `rules-restore` | before | 160011 | 413 | 221 | 4,933 | 1 such blob |
| `rollback` | before | 160001 | 232 | 251 | 5,028 | 2 such blobs |
| `restore` | before | 160002 | 242 | 250 | 5,599 | none |
| `rules` | after | 160010 | 359 | 261 | 4,606 | none |
| `rules` | after | 160110 | 378 | 254 | 4,277 | none |
| `rules-restore` | after | 160011 | 423 | 315 | 5,387 | none |
| `rules-restore` | after | 160111 | 398 | 285 | 5,919 | none |
| `rollback` | after | 160001 | 234 | 244 | 5,423 | none |
| `plain` | after | 160003 | 259 | 175 | 6,953 | none |
| `nightly` | after | 160004 | 253 | 180 | 6,505 | none |
| `waves` | after | 160005 | 63 | 12 | 1,769 | none |
| `delivery` | after | 160006 | 77 | 10 | 626 | none |
| `disk` | after | 160007 | 16 | 244 | 9,245 | none |
| `partition` | after | 160008 | 16 | 179 | 7,253 | none |
| `power` | after | 160009 | 18 cuts | | | none in 165 confirmations |

All nine runs of `checker/test.sh` passed after the fix. One is `paused-reader`, which pauses a reader of S3 six times in one slot, as in
[the bug that it guards against](bugs/storage-reads-outlive-their-slot.md). The meter's peak stayed at 1.

**The new checks can fail.** On 43c42085, with seed 160200 and `--also refusals replacements admission`, all 8 ambiguous inputs were counted, overwrites kept nothing, and schedulers with empty folders
answered 3 calls. `racks`, `roll-call`, `unshare` and `trash` were not run on that build; their judges have only forged records to show that they can fail.

**The documents of 43c42085** were tried on the new program. Its tutorial, the example in its Python README and its Snakefile ran unchanged on 22b25f9c. Of its 16 Python tests, 14 passed after the fix. One uses `--allow-absent`, and one
expects `--overwrite` to warn of an open file, which now waits in `DIR.previous`. The changelog names both changes.

**Not checked under faults:** revocations, drains and `admin forget`, `--force-join`, `--overwrite` on S3, equal files in `kmers`, and a trash that is old or short of room.

## The plain model

Its four tests ran side by side on new seeds, on four cores, on 637aea48. Three ran for their hour and agreed in 7,319 cases, with 23,352 nights. The fourth, of links, namesakes and stale indexes, agreed in 874 cases and
stopped after about half an hour, at seed 1809377214. An overwrite was refused for another process's note of an adoption, which all tests then shared. d1d18464 gives each test its own notes, and ignores one that is still empty.

## The last build

On e9217cb9, `rollback`, `nightly`, `rules` and `rules-restore` held with seeds 170001, 170004, 170010 and 170011. The simulator ran 3,000 new seeds of each variation, from 400000, and **one failed**:
`racks`, at 401742. Workers w3 and w4 share a machine, and only w4 had named its rack. It was down when a new leader began. The log has racks by worker and not by machine, so that leader took w3's
machine to be in no rack, and confirmed a part there and on w2, which is in the same rack. The log now has each worker's machine beside its rack, and the seed is a test.
