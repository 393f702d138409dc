# Emptying the folder of kept runs ended reuse

**How it showed.** After `rm -r kept/*` a worker kept pileups again, but used none until it was restarted.

**Cause.** Taking a run up links it into `in-use`, which was made again only if the whole folder was gone.

**Fix.** Every link makes the folders again if it fails.

**Test.** `kept::they_are_used_again_after_their_folder_was_emptied`.

**Attacked.** An independent check removed the folder itself on all running workers, then only its files, and then cut each file to no bytes. Each
time the next job read its input, the three after it reused pileups, and the last output was unchanged.

**Cost.** None.
