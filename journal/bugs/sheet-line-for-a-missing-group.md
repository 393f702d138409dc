# A sheet's line for a missing read group was dropped

**How it showed.** With a misspelt group, or one that the header lacked, the child's reads counted as the mother's. A column
titled `Read_Group` was ignored.

**Cause.** A file was accepted if any line matched it.

**Fix.** A file is refused if a line gives it a group that its header lacks, if a read has an unlisted group that the sheet
names, or if a group without a line differs from one of the sheet's only in case or punctuation. Kept pileups note whether
they saw an unlisted group. Titles match whatever their case and punctuation, and one that is nearly ours is refused. A line
without a file may be meant for a file of another job, so any other misspelling of its group gets a warning, if its sample
then has no reads.

**Test.** `a_line_of_a_sheet_that_is_meant_for_a_file_is_applied_or_refused`. The plain model expects the refusal for an
unlisted group, and then goes on without that line.

`kept_pileups_do_not_hide_a_group_that_only_the_reads_have` covers reuse.

**Attacked.** An independent check tried ten more sheets on SAM. A space after the group, and lines that end in CR, were applied. A zero-width space
in the group, the titles `RG` and `read_gruop`, a column without a title and a repeated column were refused. A misspelt group on a line without a
file, and a file's name in capitals, were not applied, and the job warned of each.

**Cost.** A line's path must be long enough to match only files that have its group.
