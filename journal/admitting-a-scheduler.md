# Who lets a scheduler with an empty folder vote

**Problem.** A starting scheduler asked all of its peers for their logs, and took any answer as enough. Two empty folders and one old
one were thus a quorum, with no flag. If the two that had been replaced were only cut off, both sides confirmed changes, and a script
showed a confirmed upload missing afterwards. We had [recorded](bugs/two-quorums-after-presume-lost.md) that this cannot be prevented.
That was wrong. Lost and cut off cannot be told apart, but both can be refused until an operator says which it is.

An empty folder also knew of no revocation, so it [took a revoked scheduler for a member](bugs/new-scheduler-lets-a-revoked-one-in.md).

**Options.** Only the last was built, and nothing was timed.

| Option | Why not, or why |
|---|---|
| Change the membership through Raft, with a new id for each replacement | It is the textbook way, but the set of ids is fixed everywhere else, and a replacement would need a command and a leader. |
| A flag for a cluster's first start, and refuse every other empty folder | Each ordinary replacement would need a flag, and a flag that is always given guards nothing. |
| An empty folder votes when most members have logs and have answered it | Any quorum of the old processes then contains a member that has heard of the replacement, and refuses its predecessor. |

**A new cluster needs no flag.** A member stores the first entry before it votes. So while any log has a second entry, most members have a
log, and until then all logs are trivial. A member that is slow to start is admitted by one test or the other.

**Force.** `--force-join` goes on from the most advanced log that is left. With three members it is enough on one replacement, since that
makes a majority of logs for the other. `--restore` implies it.

**Revocations.** Before a member counts the answers, it asks each peer which credentials it refuses. If any is new, it asks for the logs again,
and a revoked peer is then missing. Taking them from the copied log would not do, since the revoked peer may be the one that is copied from.
This is done at every start, because an old disk lacks revocations just as an empty one does.

**One scheduler.** `cluster init` accepted one in silence, and its disk is the only copy of the catalog. It now wants `--allow-one-scheduler`.
`cluster up` does not: all of its nodes share one machine anyway.

**Cost.** After most disks are lost, the cluster waits for an operator. With TLS, a start makes one more call to each peer.

**Left.** A copy of an old folder counts as a log. Most schedulers can still be doubled by starting such copies while the originals run
behind a cut. A member can tell that its folder is a copy, but refusing that would also refuse every move of the folders to new disks.

**Tests.** `replacements_of_most_members_do_not_vote_while_the_old_ones_may` and `one_disk_restores_two_empty_ones_but_only_by_force` in
`consensus`; `lost_schedulers` in `sluice`.
