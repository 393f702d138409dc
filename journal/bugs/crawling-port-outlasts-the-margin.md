# A crawling port emptied its queue after the margin

**How it showed.** A sender's port fell from 20 Mbit/s to 10 kbit/s. Nothing was paused. Single packets that it had queued crossed the
switch after the slot had gone to another.

**Cause.** A reset discards what the socket holds, but not what the port has queued. That crosses at the crawling rate, and the margin allows
only for the nominal one. We had thought that neither end could tell such a link from a dead one. But the sender's kernel can: it counts a packet
against its socket until the packet has left the machine.

**Fix.** A slot is now *held* beyond its grace period until the sender's machine is known to be quiet (`network/table/holds.rs`).

- A sender resets a broken connection without closing the socket, and reads that count (`exchange/src/port_queue.rs`). While it is not zero, the sender
  says so five times a second with the new event `Queued`, to whichever leader it has. It says the same during a transfer, if the queue would outlast the margin at
  the rate of the last 200 ms.
- If the reports stop, as when the sender is killed, the slot is held for as long as the last amount needs at 500 bytes a second, and for 30 s at most.
- A sender that is silent cannot report, so its slot is held until it is heard, or for 15 s. Before, that needed both ends to be silent.
  The same now goes for a borrower, and for a worker that uses storage behind the switch.

A hold keeps no ports. A sound link gives no report, so a sender that is killed or reset on one still frees its slot in about 2 s.

**Test.** The four that begin with `a_crawling_port` in `survival`, in which the sender runs, is paused, is killed or loses its leader. Each read a peak of 2 before.
In `coordinator`, `a_slot_is_held_while_its_senders_port_has_packets_queued_but_not_for_ever` and its neighbours. `sluice-lab torture --slowness` mixes crawling links with other faults.

**Attacked.** An independent check let a port fall to 10 kbit/s for 10 s under a download, twice at the receiving client and twice at the sending
worker, while an upload wanted the only slot. The meter's peak was 1 each time, and the file came whole.

**Cost.** A sender that is paused, cut off or without power idles one slot for up to 15 s more. A crawling port idles one for up to 120 s, or 30 s if it is a
client's. A client that lies can do the same, and its user is charged for that time. Protocol 5 has one more event, which a client of version 4 does not send.

**Left.** Three cases cannot be closed. In each, at most one socket's buffer crosses late, which is 20 ms of the port's rate and at least 32 kB.

1. *The sender dies within about 400 ms of the fall of its port* (`known-issues/sender-dies-as-its-port-crawls`). The leader and the receiver see what they
   see when a sender dies on a sound link: bytes at full rate, and then a reset. That slot is promised back in about 2 s.
2. *The sender is silent, and its link needs longer than the hold* (`known-issues/silent-sender-outlasts-the-hold`). Until its next packet comes, that machine looks like
   one that has lost power, whose slot must come back at some time. Whatever time is chosen, a slower link outlasts it. The same goes for a queue in a device beyond
   the sender's machine, which looks like a cut link.
3. *The sender is storage or stock Spark* (`known-issues/storage-sends-on-to-a-paused-reader`). It knows of no lease and reports nothing, and a reader that is paused cannot
   reset the connection. This is the second case with the reader in the sender's place. Spark has no script of its own.

Nothing can be done in the sender's kernel instead. Without privileges a process can neither take packets out of a port's queue, nor give them a time after which they are dropped.

**An independent check** found [two abuses by borrowers](borrower-abuses-held-slots.md), which are fixed. It accepts the second and third arguments. The first holds for a port that lets small packets pass its queue,
as the lab's does. Where the reset waits behind the data, a receiver could notice that it is late, and nothing makes use of that. If the end of the session waits there too, the sender is silent, and its slot is held.
Three seeds of `torture --slowness` broke no promise. The full `failover`, untimed on a busy machine, gave the right answer, and a recount of its 6.4 million packets found the meter's 160,050 transfers
and its peak of 48 with 48 slots. `thousand` was run at 7f6023c8, after the last change to the exchange, also untimed on a busy machine. It gave the right answer.
The meter counted 148,195 transfers, and a recount of the 1.9 million packets 148,041. Both found a peak of 116 with 120 slots.
