# Of two `cluster up` for one folder, the slower deleted the other's cluster

**How it showed.** An independent tester of the operator's tools found it. Both commands found the folder empty, and one was paused. It then failed, and deleted the
folder with the running cluster's data. Two that started a stopped cluster together spoiled its record of processes.

**Cause.** The check that the folder is empty claimed nothing, and a failed start deletes what it takes for its own.

**Fix.** `up` holds a lock on the folder from before that check until it ends. A second one is refused, and touches nothing. A file system that cannot lock a folder gives no such protection.

**Test.** `up_leaves_a_folder_alone_in_which_another_up_is_at_work`.

**Attack.** Another independent tester raced up to four `cluster up` ten times, and killed one midway. Exactly one won each race, no node kept the lock, and the data stayed.

**Cost.** None.
