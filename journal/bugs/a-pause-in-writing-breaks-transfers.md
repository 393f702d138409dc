# A pause in writing kept transfers from ever ending

**How it showed.** With disks that pause for 2 s after each 16 MB, an upload of 100 MB failed for want of "room", and a sort never ended.

**Cause.** A sender's kernel gives up on a closed window after 750 ms, as P4 needs it to. Each try began at the first byte, so any
hiccup that came more often than a transfer is long stopped it for good. A leader that paused now and then did the same.

**Fix.** The leader *suspends* a transfer that has begun, in place of aborting it. Both ends reset the connection, and the slot has its
usual grace period. The receiver keeps its writer, and the sender its reader and the bytes that the two kernels can have lost. In the
next try the receiver waits until its disk has room and names its offset, which the leader passes on. A try that got further is no
failure. The bytes of several tries thus come from one reading, and the stores check the whole as before. A sender that no longer has
that reading says so, and both begin again.

Credit from the receiver would have saved the break itself. But it is payload against the direction of the transfer, which the meter
counts as a second one, and it would not help against a lease that ran out.

**Tests.** `resuming` in `exchange`, and `a_transfer_that_gets_further_with_each_try_is_resumed_and_never_handed_back` in the slot table's.

**Attacked.** An independent check paused the client and all workers in turn for 2.2 s, with 2 s between pauses, under an upload and a download of one
block that needs 8 s of its port. Both ended, after 14 and 9 pauses, with the right bytes. The download sent 11 MB for 10 MB.

**Cost.** Each break still idles a slot for about 2 s: the upload above takes 32 s and the sort 23 s. A sender keeps three send buffers
and 1 MB in memory, which is 50 MB at most. There are two new orders and one new event in version 5. A client of version 4 says
nothing of resuming in its hello, and is treated as before. A new leader or a new session begins each item again.
