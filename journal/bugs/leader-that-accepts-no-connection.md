# A leader that could accept no connection led on

**How it showed.** An independent check lowered the leader's limit on open files. Every command then ended with status 3, for as long as the
check waited, although two schedulers were healthy.

**Cause.** The leader kept its connections to its peers and its workers, so it had a quorum and no worker was
[stranded](leader-cut-from-workers.md). Only new callers were shut out.

**Fix.** The port says when it has failed to accept and has no unauthenticated connection to close. A leader that has heard this for 2 s hands
over. A flood of callers without credentials cannot cause that, since their connections are closed to make room.

**Test.** `a_leader_that_can_accept_no_connection_hands_over` in `sluice`.

**Cost.** If every scheduler's limit is too low for the cluster, each hands over once a minute.

**Left.** A lone scheduler has no successor, and a short one that is elected again within that minute leads until its end.
