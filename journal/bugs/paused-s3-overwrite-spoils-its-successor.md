# A paused overwrite on S3 spoiled the one that had taken its claim

**How it showed.** An independent test of overwrites paused one of two rivals for over a minute, just before it discarded the other's uploads. It woke when the other had deleted the old `_SUCCESS`. Both failed, and neither output was left.

**Cause.** The abortion of an upload can have no condition, so a command that has lost its claim may still make it.

**Fix.** A delivery that holds the claim, and whose uploads were discarded by a rival that did not win, uploads its output again. A further look at the claim before each abortion would only have narrowed the gap.

**Test.** `a_winner_whose_uploads_a_paused_rival_discards_makes_them_again`.

**Cost.** A second upload, in that case alone.
