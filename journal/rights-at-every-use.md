# A right is checked at every use

**Problem.** Rights were checked once and then copied: into an adopted data set, into a follower's list, into the record of what had been
issued. Each copy could outlive the right, and each such case had got a guard of its own. The plainest had none. After `unshare`, an analyst's
jobs still read the folder through a data set that she had adopted from it, and she could share that onward. Nothing here was timed.

## Adopted files

Workers list adopted files by their paths without links. So the leader can judge them itself: at every read by an analyst, each must lie in a
folder that the data set's owner may read now. Kept pileups and bases need no check of their own, since a job gets them only for its input.

| Option | Why not, or why |
|---|---|
| Remove the data set when the folder is unshared | A slip of the operator's would destroy it, with any uploads in it. A restore would have to repeat that too. |
| Remember the adopter's folders, as a job does, and close the data set when any is unshared | Unsharing an unrelated folder would close it. |
| Let the workers refuse to open the files | A job could still be answered from kept pileups and a base, without opening any. |
| Compare the paths with the owner's present folders | It needs no memory of the past, so it also holds for old data sets and after a restore. |

This made it needless to [remember an operator's removals](bugs/removed-adoption-returns-with-a-restore.md), and closed the drops and edits
which that could not repeat. A removal alone is now undone by a restore, but while the folder is shared she could adopt it again anyway.

What an operator adopts rests on no share, so each adopted file records whether an operator adopted it. The first try had one flag for a data set, read from the
audit log when the data set was made. That was wrong for edits both ways: an analyst could not read what an operator had added for her, and one who had made a data set
with an operator's credential kept what she later added with an analyst's. Old catalogs still need the audit log, whose entry comes just before each new data set.
If that entry was dropped, the owner's latest one about any of her data sets stands in for it.

## Credentials

**A revocation names a holder and a time,** beside the serial numbers that the record has. A certificate says when it was issued, in an
alternative name: its own start lies in 1975, for nodes whose clocks are late. Older certificates count as issued in 1970. We could have
mended the record at each issue instead, but not if the whole folder comes from a backup. The price is a reliance on the authority's clock.
If that was ahead at a revocation, the holder's next credential is refused until it has caught up.

**A follower passes the caller's certificate on,** and the leader judges it before and after the request. Followers no longer ask the leader
for its list every second.

## What the workers remember

**The seals are gone.** They kept a worker from inventing a withdrawal, but workers are trusted with all data anyway, and an invented one can only
take rights away. Their secret differed between restores of one old backup, so that real withdrawals were ignored.

The list had also come to hold a worker's joining, as the withdrawal of a "right to be absent", and flags hid in spare keys of its table. A
memo now says either that a right was withdrawn or that a worker is on the roster, and the doubt after a start has a type.

Memos are numbered in the order of the log. Dropping the removals from an old log would have shifted the later numbers, and a share that had
been given back would have gone again at the upgrade. So each leaves a gap, `Change::NumberSkipped`.

**Operators wait for a worker after every cold start,** since a rollback looks like a restart. Before, a revoked operator was served until one joined.
The price is that after a restart with all workers off she can only list the nodes. Without credentials nobody can be revoked, and she does not wait.

**A restore waits for more than half of the workers,** where half was enough. We did not do the same after a restart: a first night begins while
most workers have yet to start. Nor does a withdrawal wait for the workers to store it, since it must work while they are off.

**What failed.** The simulator's leaders had never had a secret, so its workers had never been sent a memo, and took the first for a bug.

**Left.** A withdrawal that neither the log nor any worker that has joined knows of leaves no trace to act on. Clients keep no list of revocations,
so a stolen scheduler's key, at a scheduler's address, can pose as the cluster until it expires. Both are now assumptions.
