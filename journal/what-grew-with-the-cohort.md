# What still grew with the cohort

A night on 100,000 samples took [5.6 times the CPU](first-count.md#a-night-on-100000) of one on 1,000, and most of that had not been traced.

## How it was measured

The benchmark's shortest genome still needs 11 GB at that size. So the old files here had twelve reads each, in two copies on the 16 workers of `growing-cohort`.
A night added 100 of the benchmark's own files and dropped one. The cluster was kept, and `perf` followed its processes through a dozen nights.

Every figure is in CPU seconds, from one run on a machine with two to six times more work than cores. "Before" is a release build. **"After" is a development build,** which is optimized far less, so it understates the gains.
Such small files have few keys in the ledger, so the scan of old keys is missing from these figures. **The benchmark itself was not run again.**

I expected the delivery to grow, as the first measurement had suggested. No function of it showed a cost that goes by the cohort. Once the cluster was warm, a night took 1.5 s on 100,000, and 1.3 s on 1,000.
The rest came from things that a night meets only sometimes, and from a sample sheet, which the benchmark does not have.

| Cause | Change | Before | After |
|---|---|---|---|
| Every five minutes, each copy was asked about by name and opened by a checked path. | Workers vouch for their lists. | Over 60 for a round | 0.9 |
| The first edit built the index on each scheduler, and copied the leader's list of files. | The adoption does both. | 1.12 on the schedulers | 0.21 |
| The leader matched a sheet against all files nine times, and each follower three times. Recording it went over all lanes again. | The answer is remembered, and lines that repeat the record are passed over. | 14.1 on the schedulers | 6.0 |
| Each executor decoded the sheet into 100,000 trees. | It is two levels of sorted lists, with the same encoding. | 2.1 | 0.2 |
| Each `statx` walked seven folders. | It starts from the open folder. | 0.47 | 0.37 |

The second row is **moved, and not saved:** the adoption now pays it, and took 33 s before. A scheduler that has restarted still pays it at its first edit. The two changes of the third row were not timed apart.
The last two rows are samples of a profile.

## Vouching

The look at all copies lasted over half a minute, and held the leader up for half a second at a time. A night that met it took twice as long. The leader also went over all files once a minute, with a hash for each copy.

| Option | |
|---|---|
| Look less often. | A lost disk would be noticed later, and a night would still meet the look now and then. |
| Leave it to the workers' own watch. | That forgets what it is not asked about, and the leader would not know of a worker that has lost its list. |
| Ask about the [list that a night uses](old-and-new-files.md#old-files), and by name only on a doubt. | Chosen. It also sends the lists before the first night needs them. |

A worker that vouches has made one `stat` of each copy, and the full check of the first in each folder and of any that were touched. Files with a stand-in, a drain or an unproved copy are always asked about by name, so nothing is ever deleted
on the strength of a list. A hung disk is noticed five seconds later than before. One unsound copy still has all of that worker's copies asked about by name.

At first a list's answer also stood for the files that it had gained since, unless their edit had them asked about at once. So the rest of a large edit, an edit that met a round, and a data set that was adopted again
under its name went unwatched for up to six minutes. Such a list is now asked about again.

## A cohort in a folder

With the same files, a night's `add`, `drop` and `update` took 0.84 s on 100,000 and 0.67 s on 1,000, before any change. That is the median of three, and 1.3 times as much. With a sheet and sexes for all, it took 9.6 s.

| Cause | Change |
|---|---|
| An update that tells of a withdrawal reviewed the version twice, which was half of the reviews' 0.09 s, or 5.8 s with a sheet. | The second time it only writes the summary. |
| A sheet that has grown is another sheet, so every member's fit is judged again. That took 2.4 s a review, on a cluster too. | It runs on all threads, and the look-ups in the sheet are cheaper. |
| The census hashed every label with BLAKE3, a quarter of a review. | It uses XXH3. |

These three were not timed afterwards.

## What stands in the way

The roofline of a night's growth is 200,000 calls of `statx`, or 0.37 s, and one pass over the old keys. A night on 1,000 takes about 1.3 s, so the calls alone make a ratio of 1.3, which is the whole target.

| What is left | |
|---|---|
| A snapshot of the catalog | It took 1.4 s on each scheduler. It is due once the log is as large as the state, so few nights meet one. |
| An edit that drops an early file | It shifts the list, in 13 ms on each of four replicas. |
| A sheet | It is still sent, logged and decoded whole, and each replica looks every file up in it twice. Sending only its new lines would be a new request. |
| The fit of old members | Any new line or withdrawal has all judged again. A digest of each batch's own lines would spare that. Not built. |
| An `update` with a sheet or sexes | It still reads the whole register, in 0.7 s. |

**A night without new files has gained nothing.** On a reference of 300 Mb it took 2.8 s before, which agrees with the [8 s on a human one](a-year-of-sums.md#what-stands-in-the-way). Its profile is still flat, with six steps for each range.
Starting processes had a sixth of the samples, though the profiler inflates that, and checking paths a twentieth.

## What keeps these figures

`vouched_lists` in `coordinator` bounds the bytes of the leader's questions at 100 and 10,000 files, and has a damaged copy, a hung disk and a drain met behind a list. `old_files` counts the calls at two sizes, of which the larger opens its folder.
A test in `persons` shows that a sheet's old lines are passed over at two sizes. One scenario of the simulator archives 10,000 files behind lists, and another loses copies amid failovers and restarts on 40 seeds. The randomized runs have too few files for a list. With the threshold lowered to one copy, 60 new seeds of each variation broke no promise.
