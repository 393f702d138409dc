# After a restore, a stale sheet gave another's reads to a withdrawn person

**How it showed.** An independent test of restores found it. A swap was corrected and one of the two withdrawn, both after the backup. A night with the old sheet then left the other out, and the repeated withdrawal deleted that person's upload.

**Cause.** The lost relabel only put the lanes in doubt, and any sheet settled them again.

**Fix.** If the data set has been relabelled, a lane that the table gives to a person whose recalled withdrawal does not list it is *contested*. A job that would leave it out is refused. A sheet can give it to somebody else, and only a relabel to the withdrawn person. The model allows just this refusal.

**Test.** `a_sheet_of_before_a_lost_relabel_gives_a_withdrawn_person_nobodys_reads`.
