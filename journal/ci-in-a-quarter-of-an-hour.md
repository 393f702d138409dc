# CI in a quarter of an hour

`.ci/run` had grown from [ten minutes](time-of-the-tests.md) to 35 on 32 cores. It had also missed that `make dist` did not
link, because it packaged the host's own build. So it had to do more in under 15 minutes, with no test dropped or eased.

## What the jobs cost

All figures are from one run each, on a 32-core host that other work kept at a load of 60 to 450. They are therefore high:
the simulator's time for the same code was half as much again as an earlier measurement.

| Work that computes | CPU s |
|---|---|
| The simulator, reckoned from 150 seeds of each variation | 15,700, now 10,500 |
| The tests' build | 4,050 |
| `make dist` | 2,200 |
| Lint, unoptimized | 730 |
| `cargo install --git`, unoptimized | 550 |
| The simulator's other suites | 360 |
| The next release, for `upgrade` | 140 |

| Tests that mostly wait | Time |
|---|---|
| `benchmarks` | 6:01 |
| `survival` | 5:22 |
| `spark` | 4:55 |
| `end_to_end` | 4:30 |
| The checker's slow disks | 4:02 |
| Its seven other runs, in sum | 10:58 |
| The known issues | 2:33 |
| `operating` | 2:09 |

Those of the second table took 40 minutes in sum, and **6:31 side by side**. All passed. So the two kinds of work fit into each
other, and what remains is the processors' time: about 19,000 s for the first table, or ten minutes of 32 cores, and then the
tests' own share and the 400 workers.

## The choices

| Question | Choice | Why |
|---|---|---|
| What runs the jobs? | A table and a scheduler in Python. | `make -j` has no weights and no priorities. Nextest runs only Rust's tests, and its process for each test would defeat three suites' mutexes and Spark's shared fixture. |
| May several labs of one suite run at once? | No, the mutexes stay. | The longest suite is shorter than the processors' work, so this would add load and gain nothing. |
| How do compilers keep out of the tests' way? | `SCHED_IDLE`, the idle class for the disk, and a session of their own at nice 19. | With autogroups the kernel first shares the processors between sessions, and a cluster's nodes start their own. |
| And the disk? | Tests start when the build and the set-up have ended and been synced. | Those write over 4 GB, which the kernel would write back under the tests' syncs. |
| The slow disks' small jobs have 3 s. | That run has a head start of 30 s. | They come first in it. They took at most 2.0 s on the loaded host. Pinning it to cores would have idled those for four minutes. |
| How many full builds? | Two: the tests', and the one that is shipped. | The installation from git is unoptimized. It is there to show that a commit has all that it needs. |

## The simulator

It checked every table of every job after every event. The three builds ran at the same time on the same 150 seeds of each
variation, and counted each rare event equally often.

| Change | CPU s |
|---|---|
| None | 236 |
| A table is checked only after it was borrowed for writing | 183 |
| The same for each partition, and mimalloc | 158 |

By itself, mimalloc took 69 s to 65 on 60 other seeds. The rest of the profile is flat.

## The scripted worker's clock

Its tests share a thread with their worker, so a stall of 3 s ended the session before the scripted leader could speak. With the
process stopped up to six times for 4 s, 16 of 36 tests failed. Now none does. Tokio's clock is paused, and is advanced by the time that
has passed, but by no more than the thread has computed and 100 ms. Plain virtual time would jump to the next timeout whenever the
thread waited for a socket. A worker that blocks its thread for over 3 s without computing no longer fails this suite.

## What went wrong

- `make dist` had a second fault behind `gettid`. Before glibc 2.34 timers are in `librt`, which our list of libraries refused.
- A build for another target still locks `target/release`, so the tests' build waited four minutes for `make dist`. Each compiler
  now has its own folder, and suites are started without cargo.
- Started that way, one test lacked `CARGO_MANIFEST_DIR`, which it looks for in its own environment.
- The scripted clock first subtracted two threads' processor times, in a test that moves its runtime.
- `pip install git+file://…` of a shallow clone made git 2.39 start fetches within fetches, 11,000 processes in ten minutes.
  The test now makes a whole repository of the commit first.

On two cores the same work needs over two and a half hours, over half of it for the simulator.

## Whole runs

Each was in a fresh clone on 32 cores, and passed. Neither had the host to itself, and neither met the target.

| Commit | Time | CPU s | Beside it |
|---|---|---|---|
| 2e4ff152 | 18:24 | 22,100 | The plain model on four cores, other checks and a compiler. |
| e9217cb9 | 15:29 | 22,500 | The plain model on four cores, for the first seven minutes. |

In a run between them, the simulator waited until 7:46 behind background jobs that cannot use many cores, and 12% of the processors idled at one look. It now starts as soon as it is built.
What that gains by itself was not measured. The processors' time alone is 11:45, and the 400 workers take 1:48 after it. The simulator is 10,600 of those seconds, so further gains must come from there.

## Keeping it there

Gangs, uplinks and spare runs gave the simulator more to do. Its events now lie in a heap in place of a B-tree, and the hash of its commands no longer grows a buffer byte by byte. Together those took 9.2 s to 8.2
on eight seeds of each variation, side by side on one core. The 400 workers use four cores on average, so they no longer wait for the background jobs, which give way to them.

## Over the limit again

A whole run then took 16:04, and 23,600 CPU s. Its longest chain was the tests' build (5:57), the slow disks' head start (0:30), the
benchmarks' suite (7:31) and the 400 workers (2:05). The changes below were each measured alone, on a busy host.

| Problem | Change | What it gains by itself |
|---|---|---|
| `variants` was one unit of compilation, for the map's sake, and held one core for 3:36. | The map is the crate `pileups`, and only that is one unit. | It takes 1:20, beside `coordinator`'s 1:13. The rest of `variants` takes 0:30. |
| Optimizing the suites took 2,500 CPU s, and many of them run for a second. | Most unit tests and eight small suites are not optimized (`scripts/runner/rustc.sh`). The crates that they use still are. | About 750 CPU s, less 30 s of slower runs. |
| The benchmarks' suite runs one lab at a time. | It is two jobs. On two cores they still run in turn. | 4:38 and 3:01, so `survival`'s 6:02 is now the longest. |
| The simulator took 9,400 CPU s. | It allocates less, and the leader no longer ranks a partition's only part. | 24.1 s became 22.9, side by side on one core. |

The tests' build now takes 4,670 CPU s in place of 5,620, and 4:30 on 28 cores at a load of about 45.
Of 612 seeds, each had the same counts and the same hash of its commands as before.

The split must not slow the product. These are medians of CPU seconds on one core, run in turn, and the outputs were the same to the byte.
Single runs differed by 10% or more.

| Local job | Runs | One crate | Two |
|---|---|---|---|
| 97 MB of BAM | 7 | 0.65 | 0.66 |
| The same as CRAM | 7 | 0.86 | 0.84 |
| 500 samples, VCF with genotypes | 7 | 1.77 | 1.70 |
| The same as BCF | 7, and 15 | 2.02, 1.88 | 2.08, 1.91 |
| 500 samples, Parquet | 7, and 15 | 1.75, 1.56 | 1.84, 1.53 |

These did not help:

- **Four units in place of sixteen,** to copy less inline code. `coordinator` took 256 s in place of 271, and two suites took the same.
- **Level 1 for the suites.** One took 79 s in place of 86, and 9 s at level 0.
- **Level 0 for the catalog's unit tests.** They compiled 105 s faster, and then ran for 75 s. Suites that run real nodes under faults were not tried, since their timing must stay.
- **glibc's allocator with a large cache,** for the simulator: 14.5 s against mimalloc's 12.6. After allocating and copying, no function has 2% of its time, so no large gain is left short of checking less.

## On two cores

With the runner confined to two cores, 27 jobs passed in 16:47: three runs of the checker, both halves of the benchmarks, the largest
cluster, and the suites of Raft, the worker, the server's shell, the client, the wire and the exchange. Sampled every 3 s, their processes
held at most 1.4 GB of anonymous memory. The memory itself was not limited, and the other jobs were not run there.

## On eight cores

CI moved to eight cores, with a limit of 90 minutes. There the tests' build takes about 13 minutes, and all jobs but the randomized simulation took 49 more, beside other work. That simulation took 14,000 CPU seconds on one
host and 7,100 on another. So it needs up to 29 minutes of those cores, which left no margin. So its 26 tests called `every_promise_holds_when…` are a job of their own, which `all` has only on 16 cores or more. No test has fewer seeds.

`survival` and `end_to_end` each had six cores set aside, for 32 and 16 tests at once. With eight at once they would have run one after the other, so their share now falls with their threads.
