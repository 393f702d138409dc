# Slow disks miss their limit

**How it showed.** With disks of 150 kB/s, a sort of 30 MB on four workers is delivered after about 205 s. `checker.slow_disks`
allows 150.

**Cause.** It has not been traced. By an earlier estimate the lab charges three reads of 50 s each for files that were just
written, and one round of four is the engine's.

**Fix.** None yet. The tests of `checker.slow_disks` are still not in `make test`.

**Test.** `known-issues/slow-disks-miss-their-limit`, which is expected to fail.
