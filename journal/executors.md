# Tasks in processes of their own

**The problem.** Tasks ran on the worker's threads, and stopped only when they next read input or wrote output. A CRAM file of
281 bytes with two billion reads is read once, so its tasks outlived `cancel` and held every thread until the workers were
restarted. So did `stream` programs that sleep. A task that crashed took its worker with it, and all that the worker held for
other jobs; [a good deal of code](deadly-splits.md) served only to find out afterwards which task that had been.

## Where the job's code runs

| option | for | against |
|---|---|---|
| More checks for cancellation | It costs nothing. | It mends one loop at a time, and none in C or in a user's job. |
| A process for each task | No state is shared. | Each pays for a start and for opening its job, and stage tasks take milliseconds. |
| A process for each job, with threads | The job's options are held once. | One attempt cannot be killed or paused alone, and a crash has several suspects again. |
| A process for each job and thread | Both are solved. | Every small job starts processes on every worker that it touches. |
| **A process for each thread, kept from job to job** | A worker starts a few, once. | The job's options are held once for each thread. |

Only the last was built. A start takes 4 ms of CPU on a busy machine, where `/bin/true` takes 1.2, and that ruled out the
second and the fourth. An executor is no security boundary in any of them, since it runs as the worker's user.

**Input.** Sending it through the socket would add two copies and two context switches to each read. Moving all reading into
the executor would need the store, the cache of hashes and the slots for shared storage there. So the executor reads plain files
and blobs by itself, and asks the worker for anything else, *and for anything that goes wrong*. The worker then meets the same
fault with the code that it always had. Parts went through the socket at first. That was 5% of the workers' CPU in a `wordcount`
whose output is as large as its input, so an executor now fills the blob's file itself, and the worker only syncs and names it.

**Killing.** The worker lists an executor's descendants and kills them all. The signal for a parent's death would not do alone,
because a `stream` program [can turn it off](confining-stream-programs.md). A stopped task gives up its place at once, even if
its thread in the worker hangs on a disk. A SIGKILL that the worker did not send is reported only after 2 s: whoever kills a whole
node may reach the executor first, and a fault must not use up a task's tries.

**Memory.** An executor may map 1 GiB plus four times `--memory`, and is the kernel's first choice when the machine runs out.
A limit near the task's share would have failed jobs that run today, since a single record is held whole. `stream` programs are
exempt, because a limit on mappings stops runtimes that reserve more than they use.

## What it costs

Four workers of two threads on a quiet 32-core machine, in three alternating runs, while parts still went through the socket:

| | threads | executors |
|---|---|---|
| `variants`, 1.5 GB in two stages, ms | 1,633, 1,591, 1,458 | 1,620, 1,458, 1,529 |
| `variants`, 4 MB, the mean of 20 jobs, ms | 43, 45, 40 | 41, 44, 46 |
| the same, as a cluster's first job, ms | 81, 63, 57 | 71, 76, 77 |
| `wordcount`, 420 MB of distinct words, ms | 1,345, 994, 1,033 | 1,117, 1,123, 1,151 |
| memory of all four after the small jobs (proportional set size), MB | 34, 34, 37 | 44, 45, 45 |

An executor takes about 1.2 MB. The last two timings led to two changes: parts no longer cross the socket, and each worker keeps
one fresh executor ready. Those two jobs were not timed again. With both changes, the lab's 100 workers used as much processor
time as before, to within the noise of a busy machine. These are alternating runs, with every answer right.

| CPU seconds of the lab's nodes | threads | executors |
|---|---|---|
| `congested-400 --workers 100 --size 1GB --map-time 12` | 31.9, 36.0, 35.3 | 33.9, 34.2, 36.6 |
| `exchange --workers 100` | 46.7, 46.0, 41.4 | 43.9, 44.8, 45.5 |

Input from S3, from storage behind the switch or from another worker still crosses the socket. That cost has not been measured.

## Making room for another analyst

Cancelling needs somebody to notice. Meanwhile the others must get on, and [preemption](small-jobs.md) did not help them: it
judges a job by the size of its input. Killing long tasks, as YARN does, would starve an honest split that takes an hour, and
pausing them frees no memory. So a waiting analyst's task runs *beside* them. The leader gives one split where all threads have
been held for 5 s, and the worker lets one task in past those that have run for 2 s. The rule is for each user and not for each
job, so that 64 jobs of one analyst cannot take 64 shares of memory. Loans of memory are now kept for each user too.

Our first tests of this passed without the leader's rule. A kind of job that was never timed counts as large once it has run for
a while, so ordinary preemption came to the rescue. They now run a harmless job of the same kind first.

## Long or hung

The leader gave up a stage's map after two minutes, queueing included, and then mapped its input again. It now also waits for
two minutes without progress. Counting records would miss a task that spends minutes on one site, so a worker asks the kernel
instead: a task advances if it uses a hundredth of a core. That alone would let an endless loop hold a job, so it must also read
or write within an hour. A task in line counts as advancing while another of its user's is. The report is a few bytes for each
job, every 20 s, and only for tasks that are older than that, so a job of short tasks sends none.
