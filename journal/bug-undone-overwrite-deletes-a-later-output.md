# An overwrite that was undone deleted another command's output

**How it showed.** It was found by reading. A command exchanges the folders, reads the old one, and finds that a user has just added a file. While it reads, a second command replaces the new
output and exits 0. The first then puts the old folder back, and deletes the second's output.

**Cause.** The exchange was undone by name, whatever had that name by then.

**Fix.** It is undone only if the command's own folder is still in place. Otherwise the command has been overtaken like any other, and the user's file is kept in `DIR.kept-*`.

**Test.** `an_exchange_is_not_undone_once_another_command_has_published`.

**Cost.** None.

**Left.** The look and the exchange are two system calls, and the kernel has no conditional rename. A command that is paused between them can still do this. No user's file is lost then, and the second output can be fetched again.
