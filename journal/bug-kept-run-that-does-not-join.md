# A kept run that did not join up failed its job

**How it showed.** In the simulator, a kept run with a planted wrong end failed every job until `--reuse none`. No natural trigger
is known.

**Cause.** The leader took the kept run's end as the certain start of its neighbour.

**Fix.** If the splits of a file do not join up and any is a kept run, the file is mapped afresh and its kept runs are dropped.

**Test.** `a_kept_run_that_does_not_join_up_costs_only_time` in the simulator.

**Attacked.** An independent check looked for a natural trigger with real processes, on a BAM whose tags look like reads. It ran 12 nights with four
sizes of split, and after each deleted about 40% of the kept files and restarted the workers. The leader logged 49 wrong guesses, and every night gave
one machine's rows. Each night reused all of the file or none, so no kept run met a fresh split, and the fix itself was probably not reached.

**Cost.** A wrong guess beside a kept run costs its whole file, and not one split.
