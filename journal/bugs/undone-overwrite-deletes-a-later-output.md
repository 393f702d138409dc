# An overwrite that was undone deleted another command's output

**How it showed.** It was found by reading. A command exchanges the folders, reads the old one, and finds that a user has just added a file. While it reads, a second command replaces the new
output and exits 0. The first then puts the old folder back, and deletes the second's output.

**Cause.** The exchange was undone by name, whatever had that name by then.

**Fix.** It is undone only if the command's own folder is still in place. Otherwise the command has been overtaken like any other, and the user's file is kept in `DIR.kept-*`.

**Test.** `an_exchange_is_not_undone_once_another_command_has_published`.

**Cost.** None.

An independent attempt to break this held a command between the look and the exchange, and the second output was still deleted. The kernel has no conditional rename, so the command now looks at what the
exchange has brought it, and puts that back unless it is its own. The test is `an_output_that_is_published_just_before_an_exchange_is_undone_is_put_back`. The attempt also found that where the folder above cannot be
synced, as when it cannot be read, the old output stayed in a hidden folder. It is now kept in `DIR.kept-*`, which `an_old_output_is_kept_in_sight_if_the_exchange_cannot_be_synced` shows.

**Left.** Between those two exchanges the old folder has the name again. If the command is killed just then, the second output stays whole in its hidden folder, which has a `README`.
