# The first night after the upgrade was removed for a person whom it lacked

**How it showed.** An independent test of the upgrade from version 7 found it. Version 7 had withdrawn a person from a shared file, whose other samples had lines without a file. Repeating the withdrawal with `--outputs` removed the first night after the upgrade, which had left that person out.

**Cause.** That night was recorded as reading the file's undivided lanes whole, and the person's lanes were split from those at its commit.

**Fix.** Such a job is recorded as partial, so its own list of samples decides.

**Test.** `old_disks::guesses::the_first_night_does_not_hold_the_person_whom_it_has_left_out`.
