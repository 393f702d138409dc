# Stops that are announced, and what a fault adds to a night

## The problem

Most stops are known beforehand: an upgrade, a rack's maintenance, a spot machine's notice. The cluster treated each as a crash. It waited for timeouts, did the worker's splits again, and copied its ranges elsewhere.

## What was built

**SIGTERM.** The worker says that it is stopping, and gets no new work. It leaves once no job needs it, or after 10 s. Supervisors send SIGKILL after 30 s or more, so the limit leaves slack.

**Maintenance** is a time in the log, by worker. It only suspends repairs: an excused worker never counts as a copy that can be read. It ends by itself, since an operator who forgets it would otherwise run on two copies for good.

**Compute-only workers** are in the log too, so that a new leader gives one no range while it is away. They map files on shared storage and nothing else. Letting them reduce would have put a night's only copy of a blob on a machine that is expected to vanish.

**A lossy leader** hands over. It reads how many segments the kernel has sent again on its sessions. If most sessions lose much, the fault is likelier to be its own than that of all its peers. This is in the server, outside the simulator.

**The files of a lost mapper.** `data add` maps new files while it hashes them, so most of a night's reading happens there. Each file had one reader. If that was lost, its files were hashed after all others had ended, and then read again to be mapped.
Each now has two spare readers, and is hashed by whoever mapped it.

## What was measured

`sluice-lab bench failures` had missed that cost: its clock began after `data add`, and the night was over before the fault. It now times both commands.

These are single runs of 18 s on a busy machine, with `--untimed --hold 15s`. They show what is waited for, and are not benchmarks.

| scene | seconds added before | after |
|---|---|---|
| `worker-killed` | 11.8 | 1.2 |
| `rack-cut` | 16.4 | 6.0 |

## Not solved

**A lost range is not rebuilt alone.** The plan was to read only its part of each file, and to prove the result by the blob's hash. But a batch that has been merged or carved is not what an append would write, and the range's sums would have to be made again too.
So three lost homes still cost a count of all files. Homes in [a few sets](homes.md#sets) make that rarer.
