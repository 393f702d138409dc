# Two bad mounts condemned a sound file

**Found by** reading.

**Cause.** The second worker's complaint about shared storage was final, whatever the first had been about.

**Fix.** A file is condemned when two workers name the same damage in it, when three fail on it, or when no other worker is left to ask.

**Test.** `two_bad_mounts_do_not_condemn_a_sound_file`.
