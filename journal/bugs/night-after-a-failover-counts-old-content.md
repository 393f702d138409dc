# A night after a failover counted a rewritten file's old content

**Found by** an independent test of cohorts.

**How it showed.** The leader was killed just before a night. That committed the old counts, though no worker was ever down.

**Cause.** The check passed over holders that had not yet found the new leader. The version then waited for those very workers, and nobody looked at their answers.

**Fix.** A holder is awaited while it may rejoin, and [the check is repeated at the commit](../an-error-is-not-an-answer.md). Its refusal names the outputs that have the old content.

**Test.** `a_night_that_a_new_leader_takes_before_any_worker_has_rejoined_notices_a_rewritten_file`, `a_night_on_a_store_notices_a_link_whose_holders_are_away`, `a_holder_that_is_dead_for_good_stops_no_night_and_its_return_names_the_outputs`.
