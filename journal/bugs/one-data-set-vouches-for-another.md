# A data set without hashes vouched for a rotten copy in one that has them

**How it showed.** An independent tester of the operator's tools found it. A folder was adopted twice, once with `--trust-copies`. One copy rotted, and the other
holder was drained. It was shown as drained, and `data ls` went on counting two copies.

**Cause.** The leader asks about a copy once for each data set, with the length and the hash that this one expects. It kept the answers by path and times alone, so the last overwrote the others.

**Fix.** An answer is kept under all that was asked: the copy, its length and its hash.

**Test.** `a_copy_that_is_sound_for_one_data_set_does_not_vouch_for_another`, with a second data set that has no hash, and with one that has the hash of the rotten content.

**Attack.** Another independent tester found that this made [an older stall of drains](drain-never-ends-with-many-files.md) likelier.

**Cost.** The leader hashes a few dozen bytes to look an answer up, so `data ls` over 160,000 copies takes 133 ms instead of 16 ms. A worker is asked once more about a copy when that has been proved.
