# Tasks made the hidden folder again after Ctrl-C had removed it

**How it showed.** An independent check sent SIGTERM to runs on one machine. `.sluice-*` stayed beside the output after 16 of 30 `stream` jobs, and after 13 of 100
sorts that had only just begun. Only SIGKILL or a crash may leave it (O3).

**Cause.** Threads go on for a moment after the command has removed the folder. One that then needed a folder of its own made all that were missing above it too.

**Fix.** The three places where the engine does so now share one function, which never makes a folder whose name begins with `.sluice-`.

**Test.** `a_hidden_folder_that_ctrl_c_has_removed_is_not_made_again`. With the fix, 80 interrupted `stream` jobs and 200 sorts left nothing.

**Cost.** None.

**Left.** A user's own job that calls `create_dir_all` in its workspace at that moment can still do it.

An independent check ended 60 `stream` jobs on one machine within 0.3 s of the hidden folder's making, by SIGHUP, SIGINT, SIGTERM or SIGUSR1. None left anything.
An output whose own name or whose parent's name begins with `.sluice-` is still written.
