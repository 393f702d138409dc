# A trash in place of landmarks

**Problem.** A leader deletes the blobs that nothing owns, and it is wrong if another log has confirmed them. That happened in two ways: after
[a scheduler was cloned](bugs/clone-deletes-confirmed-blobs.md), and when [disks that had removed a file returned](bugs/file-added-after-a-restore-is-deleted.md) after it was added again.
Each had guards, and four tests still showed a confirmed blob deleted. The fear of such a mistake also kept every output from before a restart on the workers, until a purge, when it expired.

**Rule.** A blob is unlinked at once only if a user's removal names it, or if this leader saw a job make it and not commit it. Any other goes to a trash on its worker for seven days, or until
room is short. A leader whose catalog has a blob that lacks copies asks for it by its hash. The landmarks went: a message to every worker and a sync for each commit, ids in doubt, ambiguous ids and a spare bit.

**Which removals name a blob.** In the second case the file comes back with the same ids and the same hashes, so no comparison can tell it from the one that was removed.

| option | result |
|---|---|
| New ids for every file from before a restart | `data add` stores everything twice after each outage. |
| Trash, whenever the removal is older than the latest cold start | Removed data stays a week on a worker that was down through an ordinary restart. |
| Mark each copy that an upload confirms again | A sync on every holder before the commit, on two paths. |
| **Trash only on a worker that has served an epoch which this log lacks** | Chosen. A worker writes eight bytes for each cold start. |

A removal that the leader carries out itself sends the blob's hash, and a worker keeps a blob with that id and another hash.

**What stays.** Blobs from before a cold start that the log knows nothing of are still set aside without a limit of time. Seven days would do for a clone, which is noticed at once. They would not for a restore of an old backup,
after which those blobs are the only copies of newer uploads. For the same reason a file whose old blobs are all gone still gets new ids.

**The clock.** The trash counts the minutes for which its worker has run, and keeps the count in a file's name. Files' times would let one wrong clock empty it. A count since the process began would never empty it on a worker that restarts daily.

**Room.** The trash gives way before kept pileups do. The other order is safer, but a disk that is nearly full would then keep garbage in place of what makes each night quick.

**What is left.** Two leaders of one term issue the same ids, which takes a scheduler that is cloned with its memory. If the winner removes its blob before the loser's holder joins, that holder deletes another blob with the same id,
because the log keeps ranges of removed ids and no hashes. Raft's own guarantees end there too, so it is stated as an assumption.
