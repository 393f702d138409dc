# Two quorums confirmed changes after `--presume-lost`

**How it showed.** Schedulers 1 and 3 were cut off from 2, and ran on. The operator replaced 3, and started it with `--presume-lost 1`.
Both sides confirmed changes, each with the vote of a scheduler 3.

**Cause.** A starting process must tell enough peers of itself that every quorum refuses its predecessors. The flag waived that as well
as the comparison of logs. And when such sides met again, Raft took for granted that committed entries agree: a running member of the
losing side kept its own state under the winner's log, and no copy of its log.

**Fix.** There are two rules.

1. Where a predecessor could make a quorum with the members that have not answered, the flag is followed only if that predecessor is
   known to be dead. It is if the new process holds the very file with which the latest voter of its id caught up. So the folder must
   have a log, the file must have the inode and the time of birth that are stored in it, a quorum must have been heard, and none of
   those may know a later voter. The voters are a second roster. The first would not do, since it also has processes that only waited,
   and an operator who uses the flag has usually just seen one wait. Founding or restoring a cluster is exempt, as that begins a history.
2. A member compares what a leader sends with the entries that it has applied. If they differ, it keeps its log as a file and exits.
   It also keeps its log before it installs a snapshot from beyond a cold start that it has missed.

**Test.** `a_replacement_cannot_presume_lost_those_with_whom_its_predecessor_has_a_quorum`, the two `nor_can_` tests after it, and
`a_running_member_keeps_its_log_and_stops_if_the_leader_lacks_one_of_its_commits`, all in `consensus`. Two older tests used the flag on disks for
which it is now refused, in order to make a log go back. They now roll the disk back within the life of one process, which no peer can see.

**Cost.** An operator cannot use the flag with an empty, copied or outdated folder, even if the predecessor really is dead. She must
replace the missing scheduler too. Each message between schedulers is up to about 150 bytes longer.

**Left.** Most schedulers can be replaced while they still run (`known-issues/most-schedulers-replaced-while-they-run`). No fix is possible
that keeps both of two promises: that a quorum goes on without the rest, and that one surviving disk restores the others. Take three executions.
In the first, 2 is dead, and 1 and 3 must confirm changes. In the second, 1 and 3 are dead and replaced, and the new ones must confirm changes with 2.
In the third, 1 and 3 are cut off from 2 and are replaced. Each side receives exactly the messages that it does in one of the first two, so both confirm.
The same argument holds for a clone of a running machine, which its side cannot tell from a machine that was moved.

Workers as witnesses do not change this, since the cut can divide them too. Each side would need a majority of all workers for every
change, and then a cluster with most of its workers down or retired could not even cancel a job. A worker that merely carried the news across
would shorten the time only where it reaches both sides and has lost its session.

So what is left is made recoverable. Whenever a quorum may have been missed, the new side makes a cold start, uses new ids and sets unknown
blobs aside, and the old side's logs are kept. A clone of a running machine causes no cold start, and has
[a page of its own](clone-deletes-confirmed-blobs.md).

**An independent attempt to break the fix** used real clusters of three and five that had lost one and two schedulers. The flag was followed for the
schedulers' own folders, also twice over and after a rename, and for a restore. It was refused for a copy, and replacing the lost ones then ended the wait.
Reading found no way for rule 2 to stop a sound member. The copy before a snapshot had no test, and now has
`a_running_member_keeps_its_log_before_it_takes_a_snapshot_from_beyond_a_start`.

**Since then.** What was left is fixed, and its script has become a test: [most schedulers must admit a new one](../admitting-a-scheduler.md).
