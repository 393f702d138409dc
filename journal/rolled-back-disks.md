# Schedulers whose disks forget

**Problem.** Raft counts a synced entry or vote as remembered. Commit an entry on A and B, roll B's disk back, keep A away, and
B and C elect a leader that lacks it. The test `without_the_wait_a_rolled_back_disk_loses_a_commit` does just that, and the
entry is gone. Nothing on B's disk can show the rollback.

**Options**, weighed by argument; only the last was built.

- *Catch up from a leader before voting.* Nobody may vote after a restart of all. And the leader that B reaches may be a
  deposed one.
- *Learn the peers' highest log position, and refuse to vote for less.* Safe, but it puts a filter on every vote and every
  candidacy, the member still votes before it has the data, and if the one holder dies next the cluster is stuck.
- *Copy the most advanced peer's log and take the latest vote, before Raft starts.* Afterwards there is only plain Raft. It
  copies the whole log and snapshot even when one entry is missing; restarts are rare, so we pay that.

**How many peers?** Our first answer was "enough to meet every quorum": both of two, three of four. For five members that is
wrong. It covers finished commits and elections, but the silent member may hold a promise of ours for an *unfinished* one: as
leader it has our acknowledgement, gets a third after we have looked, and commits an entry that only two have. So the silent
member must not be the latest leader, and a candidate may count a vote for only 2 s, which the starting member waits out.
This was found by reasoning; the rule has unit tests, but no test stages that race.

**Price.** With three schedulers and one down, a second that restarts waits, even if its disk is fine. The manual says
what to do.

**Five by default.** An independent check lost one of three schedulers for good and restarted another. There was never a leader again,
and the client advised checking that more than half were up, which they were. Nothing can safely end that wait: the two that remain cannot
tell a restart from a rollback, and after a rollback the lost one may have held the only copy of a commit. We weighed three ways out.

- *Trust a disk after a clean stop, or by a marker.* A snapshot of the disk restores the marker too.
- *Let the workers witness the last commit.* That is a second consensus protocol, on the path of every commit.
- *Ship five schedulers.* It costs two more small processes and no new rule. If the lost one was the leader, the three that kept running
  elect another, and the restarted one then has all that it needs. We chose this.

The test `lost_schedulers` runs all 20 choices of the lost and the restarted scheduler, counted from the leader, on real processes with
the defaults of `sluice cluster up`. Each restarts once with its own disk and once with a rolled-back one. A scheduler without a leader now
also tells callers which peers do not answer it, so the client names them and says what to do.

**Check.** The test `randomized` crashes members, empties or rolls back disks and cuts links at random, while proposing to whoever believes
that it leads. It then compares all that any leader saw committed with the final state.

| | three members | five members |
|---|---|---|
| 60 rounds | 35,983 commits in 74 terms, none lost | 30,343 commits in 88 terms, none lost |
| 20 rounds with the wait taken out | a commit was lost | one term was begun twice |

With real processes, 51 word counts ran back to back through ten faults (the leader killed, paused or wiped; all killed; all
killed and one rolled back). All 51 committed once, with the right output.
