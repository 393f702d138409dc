# A withdrawal during a night erases a relative's pileups

**How it showed.** An independent test of withdrawals withdrew a person from a shared adopted file while the night that took it in was unfinished. The file was archived after that night, and her relative's pileups were erased with hers.

**Cause.** A store kept a file's old member for carving only at the withdrawal, when this file had none yet.

**Fix.** It also does so when a member is appended whose file has been marked meanwhile.

**Test.** `relatives_keep_the_pileups_of_a_night_during_which_she_was_withdrawn`.

**Cost.** Such an append goes once over the data set's files. If that night's output is removed before the next one, nothing has recorded whom it counted in the file, so the next asks for `--since`.
