# One wrong clock deleted outputs

**How it showed.** With `keep-outputs 14d`, a leader whose clock was 15 days ahead removed every output. One that was
behind had its outputs removed by the next.

**Cause.** An output's age was the difference between two leaders' wall clocks.

**Fix.** Leaders count ages on their monotonic clocks, and log the time that has passed every five minutes, or every
tenth of the setting (`Change::Elapsed`). An output begins to age at the first such entry after its commit, so the
logged age is never too high. Nothing expires while a new setting is on its way to the log. `14` and `6M` are refused,
since they meant seconds and minutes.

**Test.** `an_output_expires_when_its_time_has_passed_whatever_the_leaders_clocks_say`,
`a_time_to_keep_outputs_needs_a_unit`, and the simulator's variation `expiry`.

**Attacked.** With `keep-outputs 1h`, an independent check moved the clocks of all three schedulers in the middle of a
term: 20 days ahead, 20 days back, and two hours ahead. It ran a job before and after each move, and then restarted all
schedulers. All six outputs could be fetched at the end.

**Cost.** Time without a leader does not count, so a cluster that runs only at night keeps outputs for longer. Each
change of leader loses up to ten minutes. Outputs of earlier builds begin to age at the upgrade.
