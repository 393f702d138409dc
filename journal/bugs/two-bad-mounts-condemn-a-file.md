# Two bad mounts condemned a sound file

**Found by** reading.

**Cause.** The second worker's complaint about shared storage was final, whatever the first had been about.

**Fix.** A file is condemned when two workers name the same damage in it, when three fail on it, or when no other worker is left to ask.

**A first fix stalled.** It waited for the word of a worker that could not open the files at all, while the others were each barred for a different bad file. Such a worker no longer counts as left.

**Tests.** `two_bad_mounts_do_not_condemn_a_sound_file`, and `a_worker_that_cannot_open_the_files_is_not_waited_for_to_confirm_that_they_are_bad`.
