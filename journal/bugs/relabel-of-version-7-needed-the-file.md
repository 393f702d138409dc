# A relabel of a file that version 7 had counted needed that file

**Found by** an independent test of the upgrade.

**How it showed.** After a swap in a shared file was corrected, every night failed for the archived file.

**Cause.** Only the sheet that the file was counted with could match its note's hash.

**Fix.** The member's fingerprints name each lane that has reads. Only the other lanes are guessed, and the hash proves the guess. Version 7 kept no such record for a file of over 255 read groups, which still needs its old sheet or its reads.

**Test.** `a_relabel_needs_no_file`.
