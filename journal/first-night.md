# The first night

**The problem.** Our benchmarks started the clock after `data adopt`, which reads both copies of every file. On
workers that their disks limit, that took 20.4 s before a job of 10.0 s. It was also refused until the last worker was
up, which threw away all that the shares gain from a staggered start. So the first run on a new cohort, which is the one
that a customer judges us by, took about three times as long as we said.

Three things had made that simple, and had to go: a job knew its files from the start, the copies of a file were known to
be equal, and every file had a hash before anything was made from it.

## A list of files that grows

Splits name their files by index, so every leader must number them alike.

- *Let the job own the list,* and make the data set at its commit. A second job could not share it, a failed job would leave
  nothing, and rights, tokens and limits would each need a second path.
- *Let the client name the files and their lengths.* It cannot see the workers' disks.
- *A data set that is still being adopted.* We chose this. Each worker's listing is an entry in the log, and files are only
  appended. A job on it is an ordinary job whose input is not yet *sealed*, so it closes no wave and cannot commit.

The planner needs the size of the input when a third of the workers have answered. If a share f of them has, and a file
lies on two, then 1 − (1 − f)² of the bytes have been seen. With one copy of each file this guesses up to half too low, which costs only time.

Without a list, "all files" means "all expected workers". `data adopt` takes those that have ever joined. That would be a
trap here, where the first worker of a new cluster is all that has ever joined, so the request is refused unless
`--expect-workers` is set. We first removed a data set whose adoption had failed. But the failure can come before the client has
submitted its job, which was then told only that there is no such data set. So it stays, to give the reason.

`data adopt` itself stays as it was. It promises that a data set whose copies differ never exists, and as a lazy adoption
followed by a wait it would need a hidden state and a rollback. The two share the listing, the hashing and the check of a repeat.

## Never a mixture

Holders [now share a file](sharing-unproved-copies.md) before its copies are proved. This section and [Which copy](#which-copy) hold only for files that are mapped ahead of an adoption.

Until two copies are proved equal, all splits of a file must come from one, also after a change of leader.

- *Commit each choice.* That is an entry for each file, and it is not enough: a worker that returns after the choice has
  changed still has map outputs, and somebody has to know which copy those came from.
- *Forbid remote reads, so that the mapper is the copy.* A holder that is draining could then not be helped, and the rule
  breaks when a copy is proved halfway through a job.
- *Have every report say which content it was read from.* We chose this. It takes eight bytes a split. The leader refuses any
  other content than the file's present one, which can change only while nothing of the file is claimed. A new leader
  follows the first worker that reports. Remote ranges are filed under the same id, or a helper could read stale ones.

The same check covers a case that we had not thought of. After a rollback of the schedulers, the workers may be listed in
another order, so that file 5 of a returning worker's map output is now another file.

A copy is known by its worker, path, length and times, and a hashed file by its hash *and* by each proved copy. So kept runs and
last night's output are found on the second night without being renamed.

## Hashing on the way

The hash is a Merkle tree over chunks of 64 KiB, so splits can hash their chunks in any order. The worker folds each file's
finished prefix into the root, and remembers only the chunks beyond the first gap. A split seldom ends where a chunk does. We
considered keeping both halves of such chunks in memory, but it is simpler for each task to read on to the end of its last chunk.
The hash is then complete with the file's last split, and so is not lost if the workers are stopped after the job.

An executor usually reads its input by itself. For an unproved copy it reads through its worker instead, which costs a
copy through a socket, but keeps the hash out of the hands of a job's code.

A difference that is found while a job runs fails it, though it has read one whole copy. We could have let it commit with a warning.
But `data adopt` would have refused, and with kept runs the second try is cheap.

We first failed a job whose unproved copy had been touched, since only the stamp says what such a copy is. The torture test soon
restored a machine's files and failed a sound job. Now the worker hashes such a copy at once, and the job maps the file again.

### The reads may not be those that gave the hash

We took a first night's pileups for verified, since their reads give the file its hash. But the unfinished tree is only in memory. If the worker restarts, the hash comes from a second reading,
and nothing compared that with the first. This mattered once a cold start kept whatever was verified: a misread, a `--reuse none` that corrects it, and a rollback past that check would have brought the wrong counts back.
We found this by reading, and have not seen it happen.

| option | verdict |
|---|---|
| A cold start retires what is kept under a copy's stamp. | Not enough. Those pileups have by then gone into a base and a cohort store, under the file's hash. Not built. |
| It retires all that was ever made of a lazily adopted file. | A power cut would have the whole cohort read again. Not built. |
| **A kept run records the chunks that it read, and serves a hashed file only if they agree with that hash.** | Chosen. A store then takes in nothing that is unverified. |

The first night's own output is made before that comparison can be. So it is marked, as is any output that is built on it, and a cold start retires those as bases. The next job then reads only pileups.

## Which copy

A file's holders can no longer share it, and it is large: on `congested` a slow worker needs up to 11 s for one, and the last worker starts
5 s before the maps should end. While workers are coming, no wave can close anyway. So each worker finishes one file before it begins the
next, and leaves the others undecided. It takes first the files that no other worker is known to have, the largest first, but begins
with a small one, which measures its speed. At each plan, a local search deals the undecided files among their holders
(`plan/src/whole_files.rs`). Once all workers have come, the lowest keys come first as usual. A begun file moves to another copy only if its
holder is lost, or would take over twice as long as starting again. This first design met the target, so we compared no others.

On a quiet 32-core machine, with encryption and a Tm of 24.9 s, in single runs:

| | delivered | ÷ Tm | read until the commit ÷ input | CPU | all copies compared |
|---|---|---|---|---|---|
| `first-night`, seed 11 | 28.9 s | 1.16 | 1.05 | 230 s | 58 s |
| `first-night`, seed 12 | 30.1 s | 1.21 | 1.04 | 212 s | 58 s |
| `congested`, seed 11, adopted beforehand | 26.7 s | 1.07 | 1.01 | 161 s | |

Simulated, `lab-first-night` takes 1.16 to 1.20 Tm on seeds 1 to 3, against 1.05 to 1.11. At the customer's size it takes 1.21 Tm against
1.03 (seed 1), and maps 0.6% of the input twice. There no wave closed until 1,419 s, against 904 s. We think that unsorted files are the cause: each must be
mapped by one worker alone, and is known to be unsorted only once it is begun.

**The CPU time is two fifths higher.** The leader's part rose from 6.4 to 11.9 s, and the control traffic doubled. A worker that maps one file after another passes
each wave once for every file, and sends early each time: the simulator counts 31,000 shuffle transfers against 7,300. We have not
separated that from the cost of hashing and of reading through the worker.

**The leader goes over all files at each step** of an adoption. At first it also hashed all keys of kept runs twice each time, and
simulating 400 workers with 2,000 files took 15 s against 3 s without the adoption. Listings and hashes are now committed in batches, and only changed
files get new keys. That leaves 5.9 s of CPU against 2.5 s. With 49,000 files it is about 100 s against 22 s, in a job of under a minute, which is
why a lazy adoption stops at 50,000.

## What the faults found

The simulator records which copy each map has really read, and lays copies that differ. Its first 10,000 runs found no mixture, but a stall
that was older: a late report could claim a part of a file that had to be mapped whole, and block it for ever. They also found that
a repeated request took a copy of another length for a changed folder.

A lost worker costs more than on other nights. Its map outputs cannot be recomputed from copies that are not proved equal, so the waves
that have read them are done again.
