# A leader that no worker could reach led for ever

**How it showed.** The leader kept its peers and lost all workers. No job moved, although the workers reached every
follower.

**Cause.** A term ended only with its quorum, and followers only redirected.

**Fix.** Followers count the workers that keep coming back to them, and tell the leader. It hands over to one that has
more of those than it is reached by (`server/src/stranded.rs`). Clients are not counted, since an analyst could then
force elections. A client that alone is cut off from the leader [goes through a follower](client-cut-from-the-leader.md).

**Test.** `a_leader_that_keeps_its_peers_and_loses_its_workers_gives_way` in `survival`.

**Attacked.** An independent check dropped only what the leader sent to the four workers, and then only what they sent to it. It also cut the leader
from three of the four, and two of the three schedulers from all. A small job that began under each cut gave the right output in 8 to 13 s.

**Cost.** The handover takes about 10 s.
