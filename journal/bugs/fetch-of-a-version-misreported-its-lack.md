# A fetch waited in silence for a version, or called a sound one lost

**Found by** two independent tests, of the core and of restores.

**How it showed.** `fetch -o` of a version without its blobs said nothing until `--input-timeout`, and then exited with 1. And for some seconds after a restore, a question failed for good with "is lost", and later worked.

**Cause.** Only look-ups asked what a part lacks. And that verdict did not wait for the search among the batches that are set aside.

**Fix.** A fetch says what it waits for, and ends with status 3, as that of a plain output does. No range is called lost before the search has asked the workers, nor while it has something to take in.

**Cost.** In a cluster that was once restored or upgraded, a question about a lost range fails a second or two later.

**Test.** `the_fetch_of_a_version_says_what_it_waits_for_and_may_be_repeated` and `a_version_is_not_called_lost_while_its_batchs_successor_is_sought`. The second has to hit a window of about a second, and failed on the old code in three runs of four.
