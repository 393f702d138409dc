# Two schedulers with one id

**The problem.** [The review](review.md) found that nothing noticed them. Since a scheduler may come back with any disk, and
at a new address, neither a disk nor an address can say which of two is the real one.

**The choice.** A random number for each process, and evidence of life: `consensus/src/duplicate_id.rs`. A peer that meets a new
number calls the old one. If that answers, the new one is told to stop; if not, the old one is refused from then on.

**Rejected on paper.**
- *The latest to be heard wins.* A dead process's last call can arrive after its successor's first, from the backlog of a paused
  peer. It would stop the living one. So a process displaces another only by answering something that was sent after the other
  was known.
- *Generations, agreed at each start.* They would outlive a peer's restart, but a process that dies while it claims one can
  leave a higher number at a peer that its successor did not hear, and shut it out.
- *A handshake on every connection.* It costs each election a round trip. Now only a caller with a new number is asked to repeat
  itself.

**A wrong guess.** We expected a displaced process to learn its fate at its next call. The test showed a follower that never
made one: the leader ignored its answers, but went on calling it. Now the caller tells it too.

[What remains](../docs/reference/guarantees.md#machines) needs a partition besides the mistake, and [cannot be prevented](bugs/two-quorums-after-presume-lost.md).
