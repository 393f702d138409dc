# An error is not an answer

## The problem

A night takes old files' counts from its store, so only a file's holders can say that it was rewritten. Independent tests found five ways in which a night committed
without that answer. Each time something else had passed for "unchanged": a holder that had not yet found its new leader, an error of the file system, an error of S3, or a cache.

## What was decided

A worker gives one verdict for each copy and each link (`worker/src/input/verdicts.rs`). The lists of stamps only sort out the copies that are unchanged or gone.
The leader asks about the others by name (`inquiry.rs`), and one table turns the answers into a verdict on the file (`job/cohort/verdicts.rs`). It is consulted again at the commit.

| Question | Options | Choice |
|---|---|---|
| How long is a holder awaited that is down? | Not at all; until `--input-timeout`; while it may rejoin. | The last, which is 6 s. The second would let one dead machine stop every night. At first every job waited so after a holder's death. One that reads its files now does only after a failover. |
| What does a disk's error mean? | A dead disk; a doubt. | A doubt, unless another copy is unchanged or there is a stand-in. Always doubting would let one bad disk stop a cohort that has two copies. A refusal, such as `EACCES`, is always a doubt. |
| What does silence mean? | A hang counts as dead after 30 s. | So a worker gives signs of life while it waits for S3. Otherwise S3's outage would pass for the worker's hang. |
| What does a 403 mean? | Try another object; read the error's code and list the name. | The second. That another object can be read proves nothing about one that another account has uploaded. |
| What if S3 will not tell? | Name the object and go on; ask the owner. | Ask, once for each data set. `data confirm-archived` never excuses a key that S3 rejects. |
| With whose rights is a link followed? | The worker's; the job's; the job's and the owner's. | The last. With only the job's, a reader's night would fail where the owner's does not. |
| What becomes of a late copy that differs? | Disputed; left out, and refusing jobs. | The second, so the hashed content still gets its stand-in. |

## What it costs

- A night waits up to 6 s for a holder that is down, after its death or a failover. If a holder returns during the version and has not answered at its end, the version is made again.
- Each job asks S3 once for each object and worker, also if it then reuses kept pileups.
- An unreadable old file, or an outage of S3, now holds a night up and fails it after `--input-timeout`.
- Nights were not timed again. One without a fault still makes one `statx` for each copy, which a test counts.

## What is left

- A file that is rewritten while all of its holders are dead cannot be seen. The night names it as unchecked, and the first night after a holder's return fails and names the outputs.
- Outputs of jobs without a store are named only if they had the file as unchecked.
- After `data confirm-archived`, an object that a policy hides from a valid key passes for archived.
- A shorter file that appears on a lazily adopted disk is taken for a copy under way, and only warns.
