# A node that was restarted at once found its folder in use

**How it showed.** On a busy machine, `a_folder_that_is_below_two_roots_is_not_adopted_in_part` killed a worker, saw that it was dead, and started it again.
The new one exited with "another worker is using it".

**Cause.** A process looks dead before its last thread has ended, and the lock on its folder lasts until then. Workers and schedulers tried the lock once.
That this was the holder in the failed run is likely, but was not seen.

**Fix.** Both try the lock for up to five seconds.

**Test.** `a_node_that_is_restarted_at_once_waits_for_its_predecessor_to_die`, which holds each lock for a second, and fails without the fix.

**Cost.** A second node in one folder is refused after five seconds, and not at once.

An independent check started a second worker and a second scheduler in the folders of running ones, and of paused ones. All four were refused.
Of three that waited while the holder was killed, exactly one went on, for both kinds of node, and the cluster then counted an earlier upload.
