# Long messages on slow links

**The problem.** With five schedulers and the leader's link at 2.5 Mbit/s, adopting 6,000 small files stopped all commits,
and no log said anything. A call to a peer was allowed 2 s, and a second more for each 250 kB. Four followers share the
leader's link, so each got 78 kB/s. A chunk of 512 kB needed 6.7 s and was given 4.1, and Raft then sent it again.

Looking for others of the kind found three more.

- A snapshot had the same timeout, so a follower that had fallen behind never caught up.
- The leader counted only whole messages as signs of life. A worker whose listing took over 3 s to send was dropped, since its heartbeats waited behind it.
- A caller counted silence from the last byte that it had heard, and not from its question. So the first entry after 2 s of quiet timed out at once.

| Option | |
|---|---|
| Assume a slower link | It moves the limit, and makes every dead connection cost more. |
| Double the timeout at each try | It ends, but sends a message several times over the link that can least afford it. |
| Smaller chunks | They do nothing for snapshots or sessions, and cost a sync each. |
| Watch the kernel's count of acknowledged bytes | A proxy acknowledges for a dead peer, and a slow disk looks like a stall. |
| **The receiver reports progress** | Chosen. |

A peer says twice a second how much of a call has arrived, and then that it is storing it. A call fails after 2 s of silence, or after
10 s once there has been progress. In a session, part of a message counts as a heartbeat. One message to a follower now has about one chunk, not sixteen, so
a broken connection loses little.

The same reports explain a slow commit: how large it is, and for each follower that lags, its rate or that its disk is the cause.

**What is left.** A snapshot whose connection breaks starts again. Commits keep their order, so a small one waits behind a large one. A leader
does not resign for having a slow link. A worker has 30 s to send its inventory, because that limit also bounds what a stranger can hold.
