# `cluster up` advised deleting the data

**How it showed.** After a reboot it said only to run `cluster down` first. That also deleted other files in the folder,
ended the original's nodes when it was run on a copy, and passed over nodes that were started by hand.

**Cause.** `up` could only create, and `down` trusted its record and removed the whole folder.

**Fix.** `up` starts the cluster that its folder holds, and deletes nothing if that fails. `down` signals only processes
that run in this folder, deletes nothing while another holds a node's lock, and removes only the names that `up` made.

**Test.** `up_starts_the_cluster_that_its_folder_holds` and `down_ends_and_deletes_only_what_is_its_own`.

**Attacked.** An independent check killed all nodes, deleted the folders of one scheduler and one worker, and ran `up`
through a link to the folder, asking for fewer workers and schedulers. It started the three of each that the folder
held, and the data set was read back. A second `up` was refused.

**Cost.** None.
