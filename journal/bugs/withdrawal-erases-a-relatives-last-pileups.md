# A withdrawal erased the last pileups of the others in her file

**How it showed.** An independent test of withdrawals archived a family's file, and withdrew one of its two samples. The other was erased too, and every
night failed. Another found her name in the pileups that were made of the file afterwards.

**Cause.** A marked file is a new member, which only the file could give. And each map noted all of its file's read groups with their samples.

**Fix.** The old member of an adopted file is kept until a copy without her records has been carved out of it (`mapreduce/src/cohort/carve.rs`).
A night still reads the file if it is there. A note has a hash in place of a withdrawn name.

**Test.** `relatives_keep_their_pileups_when_others_in_an_archived_file_withdraw`.

**Cost.** While the file is archived, nights report no read counters, and the check for shared reads has only the totals of its lanes. Where her reads
were pooled or counted under another name, nothing can be carved, and the file is needed.
