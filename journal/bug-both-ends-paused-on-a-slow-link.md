# With both ends paused, a slow link outlasted the margin

**How it showed.** Ports of 100 Mbit/s, one link at 200 kbit/s, and both ends paused: the sender's kernel went on sending for seconds
after the slot had gone to another.

**Cause.** Only a running end resets the connection, and the margin allows for the kernel's buffer at the nominal rate.

**Fix.** The slot and its ports stay empty until one end has spoken after the end of the lease, or has closed its session. Either means that it has reset
the connection. If both stay silent, the wait ends after 15 s more, which is enough for a 750th of a fast port's rate.
A first try waited for 30 s. With one slot that outlasted the patience of a client, and `ends_that_lose_the_schedulers_but_not_each_other_stop_by_themselves` failed.

**Test.** `a_slot_is_held_while_both_ends_are_silent_but_not_for_ever` in `coordinator`.

**Cost.** If both ends of a transfer freeze, lose power or are cut off from the leader, one slot is idle for up to 15 s more.

**Left.** A still slower link, and a new leader, which knows nothing of earlier transfers and would have to keep every slot empty for 15 s.
At most the sender's buffer crosses late, which is 20 ms of the port's rate and at least 32 kB.
