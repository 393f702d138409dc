# Nodes and `cluster down` still destroyed some files of their users

**How it showed.** A scheduler whose `--dir` had a file named `reserve` appended 4 MiB of random bytes to it, and would cut it short on a full disk. Either kind
of node took over a file named `revoked`, which the first revocation would replace. `cluster down` deleted an output that had been delivered into a node's folder.
And a worker refused any folder with a name like `cluster-notes` in it, as one of an older release.

**Cause.** Only workers looked at a new folder, and `revoked` was not on their list. `down` took each node's folder, and `credentials`, to be wholly its own.

**Fix.** A scheduler refuses a folder that no scheduler has used if it has a name that would be truncated or replaced, and so does a worker for `revoked`. `down` removes
only the names that a node or the authority gives. A cluster's mark must have all 32 digits.

**Test.** `a_folder_with_someones_files_is_refused_untouched`, in `store` and in `server`, `a_new_disk_is_taken_and_known_again_before_it_has_joined`, and
`down_spares_what_a_user_has_put_into_the_folders_of_nodes_and_credentials`.

**Cost.** None.

**Left.** Nothing. `down` now also spares [what lies below those names](down-deletes-a-users-file-in-scratch.md), and [a user's `.pem` files](down-deletes-a-users-pem.md).

An independent attempt to break this ran `down` after an upload, a job, a revocation and a restore. It left nothing of the cluster's behind.
