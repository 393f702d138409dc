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

The tests' build has meanwhile grown from 3:51 to 5:57. `variants` is one unit of compilation, for the map's sake, and with the look-ups and formats in it that takes one core for 3:36. All else waits two minutes for it.
Those parts need no such inlining, and should become a crate of their own.
