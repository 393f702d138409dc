# The lab's meter

**Problem.** The promise that transfers never outnumber the slots is worth what its check is worth. The check may
not ask the engine, may not sample, and has to tell a transfer from the handshake that is made ahead of its grant.

**Choice.** An `AF_PACKET` ring on the core with the kernel's timestamps, emptied every 20 ms. The peak is exact, from
sorted beginnings and ends. A ring that overflows voids the reading.

- *New payload* is tracked as ranges of sequence numbers, with holes. With only a highest number, the resending of
  what the core dropped would go unseen.
- *Handshakes* were at first told apart by size: a burst counts from its first packet of 1,000 bytes, or once its smaller ones
  pass 4 KiB. The second clause is there so that a stream cannot hide in small packets.

**Shown to fail.** With three slots taken by plain streams, a fourth reads as four: when it is endless, when it is two
packets long, and when it is sent 400 bytes at a time. With the keeper stopped under a flood, there is no reading.
`tcpdump` finds the same payload in the capture as the meter counted.

**Its blind spot.** By that rule a transfer of under 1,000 bytes looks like a handshake. In a run of 1,000 workers on only 1 GB,
shuffle transfers averaged 1 kB: the meter saw 18,424 where the engine made 34,366, and reported 9.3 MB as left out
beside 29.0 MB counted. When `left_out_bytes` is that large, the peak says less than it seems to.

**Closing it.** With two stages most transfers became that small, and on `congested-400` the meter missed nearly two
fifths of the bytes. We considered three rules.

| rule | |
|---|---|
| A lower threshold, and an engine that pads every transfer beyond it | The check would rest on the engine that it checks. |
| A packet is a request if it has the size of one | A transfer of 8 bytes has the size of a call. |
| **A packet is a request if it has the size of the signal that is due on its connection** | Built, in `meter/requests.rs`. |

At most 147 bytes are left out around each transfer, and none without one. The price is that the meter knows the data
port's five signals, and has to change with them. If it falls behind, it counts signals as transfers and the peak
rises, so the mistake is loud. One case stays ambiguous: a download of a single byte looks like a clear-to-send. Its
receipt then comes out of turn, and is counted in its place. The meter cannot know Spark's protocol, so other ports keep
the rule by size.
