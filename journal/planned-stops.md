# Stops that are announced, and what a fault adds to a night

## The problem

Most stops are known beforehand: an upgrade, a rack's maintenance, a spot machine's notice. The cluster treated each as a crash. It waited for timeouts, did the worker's splits again, and copied its ranges elsewhere.

## What was built

**SIGTERM.** The worker says that it is stopping, and gets no new work. It leaves once no job needs it, or after 10 s. Supervisors send SIGKILL after 30 s or more, so the limit leaves slack.

**Maintenance** is a time in the log, by worker. It only suspends repairs: an excused worker never counts as a copy that can be read. It ends by itself, since an operator who forgets it would otherwise run on two copies for good.
At first it also held back the third copy of a store whose commits wait for three, so a night waited until the maintenance was over. A blob now keeps what its commit needs.

**Compute-only workers** are in the log too, so that a new leader gives one no range while it is away. They only map. Letting them reduce would have put a night's only copy of a blob on a machine that is expected to vanish.

**A lossy leader** hands over. It reads how many segments the kernel has sent again on its sessions. If most sessions lose much, the fault is likelier to be its own than that of all its peers. This is in the server, outside the simulator.

**The files of a lost mapper.** `data add` maps new files while it hashes them, so most of a night's reading happens there. Each file had one reader. If that was lost, its files were hashed after all others had ended, and then read again to be mapped.
Each now has two spare readers, and is hashed by whoever mapped it.

**A new leader** dropped the runs of files that were not yet in the catalog, so a repeated `data add` mapped everything again. It now holds them for 20 s, and gives each file to the worker that had begun it. Keeping only whole files was tried
first, and saved no reading in the benchmark, where the fault comes before any file is done. In the simulated biobank the new files are read 1.04 times with a change of leader, as without one. Storage whose stamps cannot be trusted keeps no runs, and gains nothing.

**A worker that restarts** leaves the hashes of what it has mapped to its next process, for a minute. Its files wait 4 s for it.

**Deleted files on shared storage** are sought every 10 s. At first each search on a mount that hung took a further thread, for good: three workers had 18 after 200 s. A worker now has one search in each list at a time, and they stay at 9.

**Archived files kept the leader busy.** Its review of files that are short of copies hashed each copy's key about five times, and paused by the number of files, which left no pause with four copies of each.
It now hashes each once, and pauses by the number of copies. With 20,000 deleted files on four workers, a development build on a busy machine took 7.5 s of CPU in 40 s in place of 26.1, and was held up once in place of 38 times.
The rest grew with the number of such files, until they were [sought less often](what-a-fault-costs.md#archived-files).

## What was measured

`sluice-lab bench failures` had missed that cost: its clock began after `data add`, and the night was over before the fault. It now times both commands.

These are single runs of 18 s on a busy machine, with `--untimed --hold 15s`. They show what is waited for, and are not benchmarks. A blank was not run.

| scene | seconds added before | after |
|---|---|---|
| `worker-killed` | 11.8 | 1.2 |
| `worker-paused` | | 1.9 |
| `rack-cut` | 16.4 | 6.0 |
| `rack-killed` | | 4.2 |
| `third-unannounced` | | 5.8 |
| `leader-stopped` | | 1.4 |
| `leader-killed` | | 3.3 |
| `leader-rack-lost` | 15.4 | 10.4 |
| `rolling` | 29.5 | 17.4 |
| `worker-slow-disk`, whose night takes 3 s | | 13.3 |

## Not solved

**A lost range is not rebuilt alone.** The plan was to read only its part of each file, and to prove the result by the blob's hash. But a batch that has been merged or carved is not what an append would write, and the range's sums would have to be made again too.
So three lost homes still cost a count of all files. Homes in [a few sets](homes.md#sets) make that rarer, and the sets [no longer wear out](bugs/sets-of-homes-wore-out.md).

We looked at it again for the sake of archived files. Making one range alone would not help those: a file has reads in nearly every range, so its part of the lost one can come only from the file.
It would save time where the files are there, and was not built. What matters for an archived file is that its other ranges stay, and they do. Nothing is logged for a lost batch, no merge takes it, and an erasure rewrites the ranges that are left.
`a_lost_range_costs_an_archived_file_none_of_its_other_ranges` holds that fast. But if the ledger's range is among the lost ones, no question is answered about the others either.

**A rolling restart and a slow disk** were [traced later](what-a-fault-costs.md).

**Slots idle as long as before** when workers are lost with the leader. Their kernels may hold a buffer for each transfer, and nobody is left who knows which had any. Stating the racks' uplinks bounds what is held.
