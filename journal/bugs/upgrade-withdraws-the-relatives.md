# The upgrade withdrew a withdrawn person's relatives

**How it showed.** An independent test of the upgrade found it. A sheet gave a shared file to one person, and two of its read groups to others by lines without a file. After the upgrade a night omitted those two, and a repeat of the first one's withdrawal deleted the upload.

**Cause.** Version 7 recorded only some lines with a withdrawal. The conversion took the record for complete, and withdrew all other lanes.

**Fix.** The upgrade [reopens those lanes](../guesses-about-version-7.md), and so does the recall of such a memo. The file needs one sheet that still has the withdrawn person's lines.

**Test.** `the_relatives_of_a_withdrawn_person_stay`.
