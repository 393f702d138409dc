# Where the tests' time went

`.ci/run` took 16 to 18 minutes from a clean clone on 32 cores. The aim was 15, without touching a test.

| found | done |
|---|---|
| The programs were built, and then built again for the tests: those turn on `test-util` in tokio, and most crates stand on it. | One build, the tests', which makes the programs too. |
| The compiler waited for pip, Spark and Maven. | They run beside it. |
| Cargo runs one suite at a time, and the four longest mostly wait for slow links and leases: Spark 249 s, survival 243 s, operating 133 s, benchmarks 127 s. | `scripts/test.sh` runs one suite for every eight cores, longest first. |

The job of 400 workers still runs alone, last: it must see exactly 48 transfers at once, which a loaded host can spoil.
A runner with a process for each test was not tried, since three suites keep to one lab at a time by a mutex.

It now takes **9 min 53 s**: 3.5 minutes to set up, lint and build, 4.5 for the suites, 1.5 for the 400 workers, and 25 s for
the deployments. That is one run from a clean clone, with four suites at once as on 32 cores, but on 18 cores that other work
kept busy. The floor is the Spark suite and the torture test, of four minutes each.

On two cores the suites run in turn. All of them passed there in one run of `cargo test`, in 21 minutes after the build. The 400
workers are skipped, and say so.

## What a bare machine showed

The first run was on a minimal Debian 12 with nothing but Rust, so `scripts/setup.sh` had everything to install.

- Debian's pip leaves an `egg-info` folder where we looked for `dist-info`, so Spark was installed again at each use: seven times.
- A test of the store could not reopen a folder that it had closed. Another test starts `cp`, and until a child runs its
  program it shares every descriptor, and so the lock. The store now unlocks before it closes.
- `Cargo.toml` asked for Rust 1.91, the least that our dependencies allow, which nobody had tried. It asks for the 1.95 that we use.
