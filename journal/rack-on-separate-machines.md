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

## What the first run found

It ran `801e12f9`. **No answer was wrong, and no version was lost.** All 12 nights committed. Their 12 folders of changes, 13 whole VCFs and 4,183 answers were right.
**But 655 further look-ups failed,** with status 3, and the slowest took 155 s. For 161 of them there was no leader, since we left one scheduler off for 47 s after all had lost their power.
The others [wait for it then](../docs/operate/schedulers.md). The other 494 were refused for 30 s because their analyst had 16 under way.

**Answers to one machine went strictly in turn.** A question about the whole genome gets a few kilobytes from each of about 20 workers. Each transfer booked the client's port for 7.4 ms to connect, 3.4 ms to cross, and 1.1 ms until the next.
So the port managed about 70 a second, and the analysts wanted 47. Any delivery or stall made a queue that took long to drain. Now up to four short downloads connect ahead, and are still granted one at a time (`30bb06a0`).
Sending small answers through the leader would be faster still, but they would then leave the slots and load the leader. We had first blamed third copies, as [last time](look-ups.md#third-copies-held-the-answers-up). The log had three of them among 830 transfers.

**The queue of an outage never drained.** A refused client dropped its session, and asked again in a new one twice a second. Ninety seconds after the leader was back, 240 clients were still opening 190 TLS connections a second.
The leader's machine was about 90% busy, each transfer took 25 ms, and so fewer were served than arrived. We had to stop the analysts for 25 s. A client now keeps its session when the leader is only busy (`76afe0ba`).

**After a loss of power, the first read of each adopted file failed.** The hashes of a file's chunks are not synced. A read that they contradict counts as damage, and only the next try makes them again.
Of the stand-ins for a destroyed rack, 1,461 tries failed so, and only 518 had been made after four and a half minutes. We destroyed the second rack all the same, and so lost adopted files, though nothing of the store.
Hashes that are short or zeros now count as missing (`bf7776e0`). On one busy host, with 240 samples and the hashes emptied by hand, 189 reads had failed and the stand-ins had taken 35 s. Then none failed, and they took 13 s, of which ten are the wait before any begins.
