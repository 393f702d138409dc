# `cluster down` deleted a user's files in a node's subfolders

**How it showed.** A file that a user had put at `cluster/worker-1/scratch/notes.txt` was gone after `cluster down`. So was a copy of a log that she had named `raft.redb.mine`.

**Cause.** `down` looked only at the names in a node's folder, and removed each of the node's own as a tree. It took every name that begins with `raft.redb` for the scheduler's.

**Fix.** It goes into each subfolder, and removes only the names that a worker gives there, which `worker/src/own_files.rs` lists. A folder goes only if it is then empty.
Only the folder of a job is still removed as a tree, as the worker itself removes it. The names of a scheduler's logs are matched in full.

**Test.** `down_spares_what_a_user_has_put_among_a_nodes_own_files`. It also checks that nothing of the cluster's is left after an adoption, an upload and a job.

**Cost.** A new kind of file in a worker's folder must be added to that list, or `down` leaves it behind.

**Left.** A file with exactly the name of one of the worker's, such as `blobs/7`, is taken for the worker's.

An independent attempt to break the fix killed every node during uploads, jobs and deliveries, in clusters of this build and of e0185c3. `down` left nothing behind.

**An attempt that failed.** `down` was built to delete a numbered file in `blobs` only if it ends in a blob's trailer that agrees with its length. The script then passed. But with its file at `blobs/tmp-thesis`, `damaged/7` or `cache/lock`,
it failed as before, and the content of those cannot help: a draft or a damaged blob may hold any bytes. And when one byte was cut off a real blob, `down` left it behind, and the next `cluster up` refused the folder as not empty.
So the change cured only the script's one name and broke the removal of a damaged cluster, and it was dropped. A full fix would have every node mark each file as it makes it. There was no time to build that.

**Later.** [One rule](../overwrite-keeps-the-old-folder.md) has dealt with what was left, and the known issue is gone.
