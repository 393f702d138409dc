# SIGHUP left the hidden folder behind

**How it showed.** A closed terminal left `.sluice-*` beside the output, with partial files.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** SIGHUP and SIGQUIT drop the command's work, which removes the folder, and cancel no job. A signal that was
ignored at the start stays ignored.

**Test.** `a_hangup_leaves_nothing_unless_it_is_ignored`.

**Attacked.** An independent check sent other signals to `fetch`, with and without `--download`. SIGHUP, SIGQUIT, SIGINT and SIGTERM left nothing, but
[SIGUSR1 and others did](other-signals-leave-the-hidden-folder.md), which is now fixed.

**Cost.** The command exits with 129 or 131, instead of dying of the signal.
