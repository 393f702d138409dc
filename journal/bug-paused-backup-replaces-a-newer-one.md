# A paused backup could replace a newer one

**How it showed.** It was found by reading the calls that [destroy files](what-deletes-files.md). One `admin backup` compares its backup with the file and is paused. A second writes a newer backup there. The first goes on, and replaces it.

**Cause.** The comparison and the replacement were two steps.

**Fix.** The old file is locked from before it is read until it is replaced, and whoever gets the lock checks that the name still leads to that file.

**Test.** `a_backup_judges_the_file_that_another_command_has_just_put_there`.

**Cost.** While one command is paused there, another waits for 30 s and then fails.

**Left.** On a file system without locks, two commands at once are as unsafe as before.
