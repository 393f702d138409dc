# A silent sender idles its slot

**How it showed.** A client was cut off in an upload, and the next upload got the only slot after about 18 s. A dead client's slot is promised back in about 2 s.

**Cause.** That is the price of [holding the slot](crawling-port-outlasts-the-margin.md) of a sender that may still have packets queued.

**Fix.** Only in part. A client that returns [now frees its slot at once](paused-client-is-unknown-to-a-new-leader.md), as a worker always did.

**Test.** `known-issues/cut-off-sender-keeps-its-slot` and `a_client_that_lies_about_its_port_idles_its_slot_for_about_two_seconds` are expected to fail.

**Left.** We looked for what a receiver could prove in the sender's place. All of this is by reasoning, and none of it was built.

- *The last byte* is proof, and frees the slot already.
- *Silence* is none. Until its next packet comes, a crawling link looks like a cut one. So for a sender that is cut off or without power, the 2 s and the bound on transfers exclude each other.
- *A reset or an answer to a probe* is none, since a port may let small packets pass its queue. So nothing can be proved of a paused sender, or against a client that says that its port is busy.
- *An orderly close* would be proof, because TCP delivers it after the last byte that was written. A sender that runs, but has lost only the leader, could end its connection in that way, and have its slot back in 2 s.
  The lack of such a close would also show that a sender [died as its port began to crawl](crawling-port-outlasts-the-margin.md), whose slot could then be held like a silent one's. That would narrow
  this remainder to queues that outlast the hold, though not close it. But both ends would have to leave the connection open after an abort, where they now reset it at once, and the bound rests on that reset.
  We judged the risk larger than the gain.
