# Two simulated runs take longer than their tests allow

**Found by** CI. Both runs had passed before. Other fixes have added messages, which moves the simulator's random draws. That is the likely trigger, but it was not bisected.

**A cut costs 5.3 s, where 5 are allowed.** That is seed 5 of the first plan, and the next worst of the 100 worlds loses 4.4 s. The cut catches a transfer in each of the two slots, which are then held for 3.3 s.
The job's repeated work then competes with the upload, whose last blocks cross one at a time. Letting the upload's client send before the workers copy its blocks was tried and undone: this test's worst fell to 4.6 s,
but that of its twin with two copies rose to 5.0 s, and failed.

**Third copies are not done after 300 idle seconds,** in seed 1418 of `links`. They never stop, but go one at a time, since they may have only half of the slots. Most have a port of 56 kB/s at one end.
Giving them all slots on an idle cluster would make a look-up wait for them. It was not tried.

**Fix.** None yet. No limit was changed, and all other seeds still run.

**Test.** `a_cut_that_catches_both_slots_costs_under_five_seconds` and `third_copies_over_slow_ports_are_made_within_five_idle_minutes` are expected to fail. The second runs seed 1418.

Labels then [changed the course of all seeds](even-sort-is-divided.md). Seed 1418 passed, and failed again once the simulator kept their draws apart. Seed 5 now loses 2.3 s, and runs with the other 99, of which the worst loses 4.9 s.
Of 20,000 worlds, 16 lose over five seconds, and at most 5.5. The first test runs three of those. We chose them by their loss, and did not trace their transfers.
In the test without pauses, seed 48 of the first plan now loses 5.1 s. It runs as the expected failure `a_cut_beside_third_copies_costs_under_five_seconds`.

Seed 1418 passed again once [remote reads went first](../what-a-fault-costs.md#holders-of-only-copies), and now runs with the others. The bug is not mended: `third_copies_take_all_slots_of_an_idle_cluster` shows it without any luck.

Seed 1100326 of `gangs` began to pass at the same time, though nothing was done for [a map that crawls](second-tries-are-raced-too-late.md). No test shows that bug now.

Third copies [now take all slots of an idle cluster](third-copies-leave-slots-idle.md), and that test passes. This changed the course of the three worlds with a cut, which now lose under five seconds. That bug is not mended, and seed 141 shows it.

Since [repair shares the slots' time](../sharing-time-with-repair.md), seed 48 loses 3.5 s, and runs with the other 99 again. `a_cut_that_catches_both_slots_costs_under_five_seconds` still shows the bug.
