# A lazy adoption of 20,000 files kept the leader busy

**How it showed.** An independent test of the limits found it. `run --adopt` mapped a few dozen small files a second.

**Cause.** Each plan dealt all files that were not begun among their holders, in a time that grew with the square of their number. Each listing and each hash also moved its file between locality groups, which goes over a whole group.

**Fix.** [No copy is chosen any more](../sharing-unproved-copies.md). A hash moves no file, and a large listing has the input listed anew, once.

That was not enough on real processes. Committing hashes goes over all files, and did so every second, which on a busy host left the leader no time to hand out splits. Hashes that nobody waits for are now committed a twentieth as often.

**Test.** `many_files_cost_the_leader_little_more_than_if_they_were_adopted`.
