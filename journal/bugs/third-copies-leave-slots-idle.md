# Third copies left half of the slots of an idle cluster unused

**How it showed.** The simulator [found it](two-seeds-over-their-time.md). Confirmed data stayed at two copies for longer than need be.

**Cause.** Copies that can wait had half of the slots at most, to leave the rest to jobs, even if there were none.

**Fix.** They may take all while no job, request or loan is open. Work that then arrives may wait for one of their transfers. A night's third copies still wait for its commit, for two minutes at most.

**Test.** `third_copies_take_all_slots_of_an_idle_cluster`.

The change moved the draws of `third_copies_give_their_room_up_to_second_ones`, which then failed for 8 of 12 seeds. That test was wrong: its disks gained 10 kB for each deleted blob, while a blob of such a block takes over ten times that. It now gives them a blob's true size, and runs twelve seeds in place of one.
