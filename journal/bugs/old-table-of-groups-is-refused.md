# A table of groups that was a night old was refused

**Found by** an independent test of the last release's documented uses.

**How it showed.** One person had left the cohort and another had joined. `--groups` refused the table, where the last release warned.

**Cause.** Any name that the output lacked, beside any sample that the table lacked, was taken for a misspelling.

**Fix.** The two must resemble each other: they have the same digits but for zeros or, without digits, the same first or last two letters.

**Test.** `a_table_of_groups_may_lack_a_new_sample_and_have_one_who_has_left`.

**Cost.** A mistyped digit looks like another person, and gets only the warning that a sample is in no group.
