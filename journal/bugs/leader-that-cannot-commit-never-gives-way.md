# A leader that could not commit never gave way

**Found by.** An independent test of the limits, which dropped the leader's large packets to its followers. It was the same if the leader's disk hung while it was cut from one follower.

**How it showed.** A finished job stayed running for as long as the fault lasted. With the wrong MTU, `sluice nodes` blamed the leader's disk.

**Cause.** Heartbeats are small and need no disk, so they kept the term. Nothing acted on a commit that did not end.

**Fix.** If an entry has not been committed for 10 s, in which no quorum was receiving or storing it, the leader asks its followers whether they get full packets to a quorum without it. If one does, the leader sends nothing and does not campaign for 15 s.
Its patience doubles each time. A slow commit now names the followers that get heartbeats but not the log.

**Not taken.** Raft's hand-over needs a successor that has the whole log, which is just what fails. To end only the term would have the same member elected again, since its log is the longest.

**Test.** `giving_way.rs` in `consensus`, where two tests show that a leader stays on a slow link, and when no other could commit either. `bad_links.rs` in the lab has both faults.

**Cost.** Schedulers have two further calls. A leader whose own syncs take over 10 s while it is cut from one follower is now replaced.
