# Slow disks missed their limit

**How it showed.** With disks of 150 kB/s, a sort of 30 MB on four workers was delivered after 211 s. `checker.slow_disks`
allows 150, and was left out of `make test`.

**Cause.** Apart from some seconds in which workers sampled the input, the time was four *rounds*, in each of which a disk reads its quarter in 50 s: one to map, two to copy the four parts, and one to deliver them.

- One round was the engine's. There are three slots, and the fourth sender waited for one with an idle disk. Then it held the slot at the pace of that disk.
- Two were the lab's. It charges for reading a part that was written a moment ago, which a real machine has in its page cache. A part must be copied before the commit and
  delivered after it, so under that charge three rounds are the least. They take all of the 150 s, and 225 s at 100 kB/s.

**Fix.** A sender that has waited half a second for its slot reads up to 16 MiB ahead. The fourth copy then crosses at the port's rate, and the job took 157 s.
The sampling, which also held a small job up for seconds, went with [another fix](different-files-at-one-path.md).

The two cases with the limit that could not be met are each replaced by two. `overtaking-150` and `overtaking-100` keep their limits, in a lab that does not charge for blobs
(`up --cache-blobs`). That alone would hide the engine's round. So `uncached-150` and `uncached-100` keep the old lab and the small jobs' 3 s, and give the large job three and a half rounds,
which the old engine misses. They allow one more round if two of the four copies go to one worker. All other cases and labs charge as before.

**An independent check of these changes.**

- *The replacement stands.* Three charged reads take all of the 150 s, so the old cases were wrong. Their limits are kept with a cache, and `uncached-150` is missed by the old engine's 211 s and
  met by this one's 157 s. It is `uncached-150` that guards the fix: with the cache the job takes 58 s. The old lab's 150 s is still not met.
- *One change was undone.* Each limit had been extended by up to 10 s of the host's own stalls. On a busy host that made 13 s of the small jobs' 3 s, and the bug that those jobs once showed took 10 to 11 s.
  All eight cases met their plain limits at a load of 60 to 100 on 32 cores.
- *`make test` omitted `uncached-100`.* Its small jobs need 2.7 to 2.9 s as a rule, and one in 45 took 3.1 s at a load of 125. Its limits are kept for those who run it. In `uncached-150` the same jobs take 1.5 s.
  That was the engine's doing, and [has since been fixed](skipped-transfer-reads-twice.md). The case is back in `make test`.

**Why 150 s without a cache is a wrong limit, and not an open bug.** A second independent check went over this.

- No document promises that time. P5 says that a slow disk costs only time. The figure came from an earlier check whose source was lost, and the lab for it was [rebuilt by inference](../slow-disks.md).
- Four disks of 150 kB/s read 30 MB in 50 s. Mapping, copying and delivering follow each other, so the limit leaves no time at all for anything else. At 100 kB/s it is short by 75 s.
- Two of those three reads are not made on a real machine. In a sort of 30 MB the four workers read 83 MB through system calls, and their kernel's count of bytes from the device stayed at 0.
- An engine could meet the limit at 150 kB/s, by keeping a second copy of each new part in its own memory. That would repeat what the kernel does, for the lab's sake alone.

So the limit stands where the lab has a cache, and the cases without one are held to the rounds that they must take. The README no longer lists it.

**Test.** `checker.slow_disks`, which `make test` now runs, and `a_sender_reads_ahead_while_it_waits_for_a_slot_but_only_so_far` in `exchange`.

**Attacked.** An independent check sorted 6 MB on four disks of 150 kB/s with only one slot, so that senders wait and may read ahead. It restarted the
leader 3 s after the first part was stored, and a worker 5 s later. The right output was there after 51 s. This tried the fix under faults, and not
the limits of the test.

**Cost.** A sender that waits for a slot may hold 16 MiB more. A worker has at most three such senders. `make test` takes about four minutes longer.

**Left.** Beyond its first 16 MiB, a transfer still holds its slot at the pace of its disk. And a sender that waits for its receiver's port reads nothing ahead, since it
has not been told of the transfer. So when the last part finds every other worker already receiving a copy, there is still a second round of copies, unless the parts are cached.
