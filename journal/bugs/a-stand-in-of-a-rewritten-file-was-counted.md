# The stand-in of a rewritten file was counted

**Found by** an independent record of clients' requests.

**How it showed.** A file was corrected on one holder, and over ten seconds later on the other. `--reuse none` counted the old content, with status 0.

**Cause.** The first rewrite gave the old content a stand-in. Only a night on a store asked the holders whether they had other content.

**Fix.** A job that does without the store first asks the same about its files that have stand-ins.

**Test.** `a_stand_in_is_not_counted_for_a_file_that_has_been_rewritten`.

**A review of the fix** found that it missed other kinds of job, and refused a file that still had an unchanged copy. Both are mended, and the same test shows them.
