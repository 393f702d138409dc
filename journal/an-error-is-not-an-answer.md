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
| What does a disk's error mean? | A dead disk; a doubt. | A doubt. At first another copy excused it, so that one bad disk would not stop a cohort that has two copies. But that [hid a rewritten file](bugs/lasting-disk-error-hides-a-rewritten-file.md). |
| What does silence mean? | A hang counts as dead after 30 s. | So a worker gives signs of life while it waits for S3. Otherwise S3's outage would pass for the worker's hang. |
| What does a 403 mean? | Try another object; read the error's code and list the name. | The second. That another object can be read proves nothing about one that another account has uploaded. |
| What if S3 will not tell? | Name the object and go on; ask the owner. | Ask, at most twice for each data set. `data confirm-archived` never excuses a key that S3 rejects, nor [a policy that hides everything](bugs/deny-all-policy-passes-for-an-archive.md) unless all was archived then. |
| With whose rights is a link followed? | The worker's; the job's; the job's and the owner's. | The last. With only the job's, a reader's night would fail where the owner's does not. |
| What becomes of a late copy that differs? | Disputed; left out, and refusing jobs. | The second, so the hashed content still gets its stand-in. |

## What it costs

- A night waits up to 6 s for a holder that is down, after its death or a failover. If a holder returns during the version and has not answered at its end, the version is made again.
- Each job asks S3 once for each object and worker, also if it then reuses kept pileups.
- An unreadable old file, or an outage of S3, now holds a night up and fails it after `--input-timeout`.
- Nights were not timed again. One without a fault still makes one `statx` for each copy, which a test counts.

## What no program can tell

**A copy that is rewritten on a machine that is dead or hangs.** Take two histories in which that machine says nothing after Monday, and rewrite its file in one of them. Every other node sees the same in both.
So Tuesday's night either commits in both or in neither, and in neither means that one machine which is dead for good stops all nights. The night commits, and names the file unless another copy has answered.
The first job after the holder's return fails.

**An object that a policy hides, on a store that gives no reason.** For an object that is gone and for one that is denied, a `HEAD`, a read and a listing then get the same 403, byte for byte.
Only the owner can tell them apart, and only for the objects that are hidden when she speaks. Asking her after each archiving would be exact, and would stop every unattended night in between.
So her word stands for later objects too, and is withheld only where S3's answers contradict it.

## What is left

- Outputs of jobs without a store are named only if they had the file as unchecked.
- A job without a store [goes round a copy](bugs/job-counts-the-other-copy-of-a-rewritten-file.md) that gives errors or has only the beginning of its file, with a warning.
- A shorter file that appears on a lazily adopted disk is taken for a copy under way, and only warns.
