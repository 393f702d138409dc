# Slow disks missed their limit

**How it showed.** With disks of 150 kB/s, a sort of 30 MB on four workers was delivered after 211 s. `checker.slow_disks`
allows 150, and was left out of `make test`.

**Cause.** Apart from some seconds in which workers sampled the input, the time was four *rounds*, in each of which a disk reads its quarter in 50 s: one to map, two to copy the four parts, and one to deliver them.

- One round was the engine's. There are three slots, and the fourth sender waited for one with an idle disk. Then it held the slot at the pace of that disk.
- Two were the lab's. It charges for reading a part that was written a moment ago, which a real machine has in its page cache. A part must be copied before the commit and
  delivered after it, so under that charge three rounds are the least. They take all of the 150 s, and 225 s at 100 kB/s.

**Fix.** A sender that has waited half a second for its slot reads up to 16 MiB ahead. The fourth copy then crosses at the port's rate, and the job took 157 s.
The sampling, which also held a small job up for seconds, went with [another fix](bug-different-files-at-one-path.md).

The two cases with the limit that could not be met are each replaced by two. `overtaking-150` and `overtaking-100` keep their limits, in a lab that does not charge for blobs
(`up --cache-blobs`). That alone would hide the engine's round. So `uncached-150` and `uncached-100` keep the old lab and the small jobs' 3 s, and give the large job three and a half rounds,
which the old engine misses. They allow one more round if two of the four copies go to one worker. All other cases and labs charge as before.

So that a busy host fails no case, each limit is extended by the time for which the host's own programs had to wait for its processors or its disks meanwhile, and by 10 s at most.
On a quiet host that is next to nothing.

**Test.** `checker.slow_disks`, which `make test` now runs, and `a_sender_reads_ahead_while_it_waits_for_a_slot_but_only_so_far` in `exchange`.

**Cost.** A sender that waits for a slot may hold 16 MiB more. A worker has at most three such senders. `make test` takes about four minutes longer.

**Left.** Beyond its first 16 MiB, a transfer still holds its slot at the pace of its disk. And a sender that waits for its receiver's port reads nothing ahead, since it
has not been told of the transfer. So when the last part finds every other worker already receiving a copy, there is still a second round of copies, unless the parts are cached.
