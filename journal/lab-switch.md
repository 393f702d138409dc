# The lab's switch

**Problem.** Every claim about slots needs a switch that congests as a real one does, for a thousand nodes, on one
box, without root. The results must also not depend on how fast the box is.

**Choice.** Each node gets a network stack of its own (a Linux *namespace*), with a virtual cable to one router. The kernel limits the
rate at three places: where a node sends, at one *core* that all packets share, and at the port to the receiver. Each has a short queue
that drops packets when it is full. A core that carries K times a port's rate has K slots. [The lab's page](../crates/lab/README.md#the-switch) has a drawing. Three details were settled by reasoning and then checked, not compared with alternatives:

- Packets enter the core on their way *out* of the router, after the firewall that cuts nodes off from each other. So a node that is
  cut off neither loads the core nor shows at the meter, which counts transfers.
- Small packets have their own allowance. Had acknowledgements been charged to the core, K full-rate transfers would
  oversubscribe K slots by a few percent, and the drops would be the lab's and not the schedule's.
- Packets to and from the schedulers skip the core, to spare its one queue, and the firewall counts them.

Each node is told to use CUBIC, Linux's usual control of congestion, because a namespace inherits the host's choice, which here was BBR.

**Measured** on 32 cores that other work was also using (load about 8). K long transfers for one second, once each:

| slots × port | configured | carried | payload |
|---|---|---|---|
| 48 × 3.3 Mbit/s | 158 Mbit/s | 100.0% | 95.6% |
| 4 × 50 | 200 | 100.0% | 95.6% |
| 48 × 5 | 240 | 100.0% | 95.6% |
| 48 × 10 | 480 | 99.0% | 94.3% |
| 48 × 20 | 960 | 60.7% | 56.4% |
| 48 × 40 | 1,920 | 39.3% | 35.8% |

So this box is good to about 500 Mbit/s, and the check at the start refuses the last two rows.

Beside a bulk stream on the same 5 Mbit/s ports, the median round trip of a request was 0.07 ms on a control port,
0.08 ms for 20 bytes on another port, and 8.2 ms for 500 bytes. A TLS handshake is of the last kind: it waits behind
bulk, which is a reason to connect ahead of the grant.

**Scale.** Each node's cable is made from inside its own namespace, eight at a time, with one batch of `ip` and one
of `tc`. A thousand bare nodes were up and calibrated in 4.9 s. With the engine and TLS, at a load of 30 to 60 from
other work, 1,000 workers had greeted the leader after 9.8 s. Idle, they used 0.38 cores and 1.5 GiB (proportional
set size), the schedulers 0.16 cores and 30 MiB, and the lab 70 MiB; the kernel's slabs, stacks and page tables
grew by 0.6 GiB. `down` took 5 s.

**Across boxes.** Five network namespaces on a bridge played the boxes, so this shows that it works and nothing
about real networks. `bench thousand`, cut to 1 GB, with 1,000 workers on four of them: the right answer, and a peak
of 31 with 120 slots, which that little data does not fill. The tests fill their slots across three boxes.

**What failed.** `nft --json --file -` took a script in the usual syntax, did nothing and exited 0. Only the empty
listing of counters gave it away. Scripts now go in without `--json`, and the tests check that each cut drops packets.
