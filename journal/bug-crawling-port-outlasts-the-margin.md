# A crawling port empties its queue after the margin (open)

**How it showed.** A sender's port fell from 20 Mbit/s to 10 kbit/s. Nothing was paused. Single packets that it had queued crossed the
switch after the slot had gone to another.

**Cause.** A reset discards what the socket holds, but not what the port has queued. That is at most the sender's buffer, which is
20 ms of the port's rate and at least 32 kB. It crosses at the crawling rate.

**Not fixed.** At 10 kbit/s a packet takes 1.2 s, and the sender's kernel gives up after 0.75 s. So when the transfer breaks, neither end can tell this
link from a dead one, and both are running and have reset their sockets. No bounded wait covers every rate. To cover this one, every transfer
that times out would keep its slot for 40 s, unless the receiver has seen the sender's reset come through the queue. That needs a receiver that keeps
its socket past the lease, and a new report, and it would make each try across a partition as slow. It was not built.
