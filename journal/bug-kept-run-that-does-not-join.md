# A kept run that did not join up failed its job

**How it showed.** In the simulator, a kept run with a planted wrong end failed every job until `--reuse none`. No natural trigger
is known.

**Cause.** The leader took the kept run's end as the certain start of its neighbour.

**Fix.** If the splits of a file do not join up and any is a kept run, the file is mapped afresh and its kept runs are dropped.

**Test.** `a_kept_run_that_does_not_join_up_costs_only_time` in the simulator.

**Cost.** A wrong guess beside a kept run costs its whole file, and not one split.
