# A paused backup could replace a newer one

**How it showed.** It was found by reading the calls that destroy files. One `admin backup` compares its backup with the file and is paused. A second writes a newer backup there. The first goes on, and replaces it.

**Cause.** The comparison and the replacement were two steps.

**Fix.** The old file is locked from before it is read until it is replaced, and whoever gets the lock checks that the name still leads to that file.
An independent review found that this does nothing where locks are missing, or hold only on one NFS client. So each command now makes its draft first, deletes the
drafts of all others for that file, and only then reads the file. Of two commands, the one that makes its draft later either reads the other's backup or keeps it from being put there.

**Test.** `a_backup_judges_the_file_that_another_command_has_just_put_there` and `without_locks_a_paused_command_cannot_replace_the_backup_of_a_later_one`.

**Cost.** While one command is paused there, another waits for 30 s and then fails. Without locks, two commands at once may both fail.

**Left.** Nothing is known.
