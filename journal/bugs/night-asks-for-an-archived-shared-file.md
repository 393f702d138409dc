# A night asks for an archived file from which somebody has withdrawn

**Found by** a review of the fixes of withdrawals, by reading.

**How it showed.** The store had the relatives' pileups, but a night waited for the file. Either its sheet lacked her line, or it was accepted between two withdrawals, before the first was carved.

**Cause.** A carved note had a hash of the name that the sheet gave her, and a job without her line knows only her pseudonym. And a second withdrawal cancelled the carving that the first had made due.

**Fix.** The note's hash takes the pseudonym of everybody who is withdrawn and left out. A carving stays due while an unfinished job has the file with those marks, and it is made by that job's rules.

**Test.** `a_night_without_her_line_does_not_ask_for_the_archived_file` and `a_night_between_two_withdrawals_does_not_ask_for_the_archived_file`.

**What was left.** A line for the whole file also gave the withdrawn sample any reads without a group, and without the line the note's hash differed. [A note now says what became of each read group](../pileups-by-person.md),
and `a_night_without_her_line_for_the_whole_file_does_not_ask_for_it` passes.
