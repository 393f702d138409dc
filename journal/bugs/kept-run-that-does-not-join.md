# A kept run that did not join up failed its job

**How it showed.** In the simulator, a kept run with a planted wrong end failed every job until `--reuse none`. No natural trigger
is known.

**Cause.** The leader took the kept run's end as the certain start of its neighbour.

**Fix.** If the splits of a file do not join up and any is a kept run, the file is mapped afresh and its kept runs are dropped.

**Test.** `a_kept_run_that_does_not_join_up_costs_only_time` in the simulator.

**Attacked.** An independent check ran 12 nights with real processes over a BAM whose tags look like reads, so that splits guess their first records wrong. It used
three sizes of split, and after most nights deleted about 30% of the kept files and restarted the workers. The leader's log, which now tells of it, showed that the fix was
reached on each of the 11 later nights. Every night gave one machine's rows. So did e0185c3 in the same scene, so no natural way to the failure itself is known.

**Cost.** A wrong guess beside a kept run costs its whole file, and not one split. Of that BAM, nothing was reused on any night, where e0185c3
reused some of it on 8 of 11. With ordinary tags, the runs that were left were reused.
