# A rack fails, on separate machines

## The question

Does the cohort store keep its promises when a rack loses its power in the middle of a night, and is then destroyed after the commit, with look-ups running?
And how slow are the slowest look-ups meanwhile?

One host cannot tell. [The nights](checking-nights.md) kill and wipe racks there, but a killed process keeps all that it wrote without a sync, and its kernel closes
its connections at once. The power cuts on loop devices have three workers and no store. And where all nodes share their cores, a look-up's time says more about the host than about the fault.

The smallest cluster that can answer has four racks, so that two are left after two are destroyed. Each gets six workers, and three of them a scheduler.

## The run

Each node had a virtual machine: two cores for a worker, one for a scheduler, and eight for all the clients together. There were TLS, six slots and no stated uplinks.
A round trip took 2 ms, through tunnels that use the machines' own cores, and the leader logged every transfer. So take the times as rough. There was no meter, so **this says nothing about the peak.**

The cohort began with 2,040 samples of 1.5 MB, each adopted from two racks. A night added 80 uploaded samples and six top-up lanes, withdrew two people, and delivered its changes.
The store had 33 ranges. Eight analysts asked eight kinds of question, at random times and eight a second, whether or not earlier ones had been answered. Analysts, places, samples and versions
were drawn by Zipf's law. A time is that of the whole command, from when it was due.

Every command and a digest of its answer were recorded. Each version was counted again on one machine, and the right answers were cut from that VCF by a script. Coverage came from samtools.
Each machine also wrote the time to a file without a sync, and every loss of power took the last of those writes.

## What it found

It ran `801e12f9`. **No answer was wrong, and no version was lost.** All 12 nights committed. Their 12 folders of changes, 13 whole VCFs and 4,183 answers were right.
**But 655 further look-ups failed,** with status 3, and the slowest took 155 s. For 161 of them there was no leader, since we left one scheduler off for 47 s after all had lost their power.
The others [wait for it then](../docs/operate/maintenance.md#restarts). The other 494 were refused for 30 s because their analyst had 16 under way.

| What happened | The night's commit, s | Look-ups begun | Their median, s | 95% | Slowest | Failed |
|---|---|---|---|---|---|---|
| Nothing. | | 242 | 0.12 | 0.77 | 1.6 | 0 |
| Two nights, with their uploads and deliveries. | 1.1 and 3.0 | 349 | 0.30 | 3.7 | 10.5 | 0 |
| A rack lost its power during the maps, and was off for 21 s. | 6.8 | 207 | 0.24 | 2.4 | 6.3 | 0 |
| The leader's rack did during the reduces, and was off for 29 s. | 23.1 | 298 | 20 | 38 | 72 | 33 |
| All nodes did, 0.3 to 1.2 s after a commit. One rack stayed off for 47 s. | 0.9 | 501 | 32 | 125 | 155 | 324 |
| A rack did, a second after an erasure was asked for. | | 86 | 0.14 | 0.63 | 2.0 | 0 |
| The leader's rack did during a night, came back, and was destroyed within 0.6 s of the commit. | 5.4 | 1,224 | 0.34 | 19 | 37 | 2 |
| A second rack was destroyed as soon after a commit. | 1.8 | 46 | 0.22 | 1.8 | 2.2 | 0 |

The times include those that failed. The slowest of the fourth row ran into the next outage, and nearly all other failures came in the 90 s after the fifth. A rack also lost its power during the first night, when there was nothing to look up.

**Copies and erasure held.** At the end each of the store's blobs was in both racks that were left, and no two copies ever differed. Earlier listings of the disks prove less, since they could not tell those blobs from answers on their way.
Before two erasures, 1,251 and 1,047 files on the workers named somebody who was withdrawn. Afterwards none did, also after a further loss of power. Of all older blobs but those of reads, only one was left, which by its size and its use is the reference.

### Three faults, which were mended

**Answers to one machine went strictly in turn.** A question about the whole genome gets a few kilobytes from each of about 20 workers. Each transfer booked the client's port for 7.4 ms to connect, 3.4 ms to cross, and 1.1 ms until the next.
So the port managed about 70 a second, and the analysts wanted 47. Any delivery or stall made a queue that took long to drain. Now up to four short downloads connect ahead, and are still granted one at a time (`30bb06a0`).
Sending small answers through the leader would be faster still, but they would then leave the slots and load the leader. We had first blamed third copies, as [last time](look-ups.md#third-copies-held-the-answers-up). The log had three of them among 830 transfers.

**The queue of an outage never drained.** A refused client dropped its session, and asked again in a new one twice a second. Ninety seconds after the leader was back, 240 clients were still opening 190 TLS connections a second.
The leader's machine was about 90% busy, each transfer took 25 ms, and so fewer were served than arrived. We had to stop the analysts for 25 s. A client now keeps its session when the leader is only busy (`76afe0ba`).

**After a loss of power, the first read of each adopted file failed.** The hashes of a file's chunks are not synced. A read that they contradict counts as damage, and only the next try makes them again.
Of the stand-ins for a destroyed rack, 1,461 tries failed so, and only 518 had been made after four and a half minutes. We destroyed the second rack all the same, and so lost adopted files, though nothing of the store.
Hashes that are short or zeros now count as missing (`bf7776e0`). On one busy host, with 240 samples and the hashes emptied by hand, 189 reads had failed and the stand-ins had taken 35 s. Then none failed, and they took 13 s, of which ten are the wait before any begins.

**The run has not been repeated on separate machines.** So what the first two gain is not measured: tests show only that the downloads connect ahead and that the session is kept. By the times above, the port should manage two to three times as many.

### Again, on one machine

The lab had 24 workers in four racks, three schedulers, TLS, six slots and ports of 200 Mbit/s. The cohort was far smaller: 90 uploaded samples, and ten more each night. Eight analysts, drawn by Zipf's law, again
asked eight questions a second, but of three kinds and about the first version only. Each answer was compared with the one before the faults. A rack that lost its power was paused, and later restarted.
**This is one run, on a machine with several times more work than cores.**

| What happened during a night | Look-ups | Their median, s | 95% | Slowest | Failed |
|---|---|---|---|---|---|
| Nothing, and no night. | 138 | 0.05 | 0.1 | 0.1 | 0 |
| A rack was off for 21 s. | 328 | 0.04 | 0.1 | 0.6 | 0 |
| A rack and the leader were, for 29 s. | 579 | 0.22 | 15.6 | 20.1 | 0 |
| All nodes were killed for 12 s, and one rack's workers for 47 s. | 615 | 0.68 | 33.8 | 41.3 | 0 |

No answer differed, all nights committed, and the meter's peak was 6. A longer stall could still have made a look-up fail, since one that was kept out by its analyst's other 16 gave up after 30 s.
Since that run, it waits for its turn (`a_download_waits_for_its_turn_beyond_the_timeout`).

### What is left

- **Losing the leader's rack stops all transfers for 17 s.** The new leader holds two slots for each worker that it has not heard from, and six workers are more than all slots. In both such rows, the first answer waited exactly 15 s for its grant, and the rest queued behind it.
  That is [a known issue](../docs/reference/known-issues.md#slots). Stating the uplinks is meant to limit it, which this run did not try.
  We weighed three ways to shorten it, and built none. The survivors cannot say what the lost workers were sending to each other or to clients that have left. A lost machine looks like a paused one on a crawling link, so a shorter hold
  breaks the bound on transfers. And a log of who may be sending would put a commit before grants, and would still name every worker during a night.
- **Steady look-ups hold third copies and stand-ins back,** since none is begun while a client is served. Five versions in a row stayed at two copies, the first for nearly six minutes.
