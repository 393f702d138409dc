# An empty receipt kept an old `DIR.previous` for good

**Found by.** An independent test that killed an overwrite, or refused it room, at each write.

**How it showed.** Nights later, `DIR.previous` still had the output from before that overwrite.

**Cause.** The receipt had been created and not written. A repeat wrote it only if there was none.

**Fix.** A repeat writes an empty one again too.

**Test.** `a_repeat_mends_the_empty_receipt_of_its_first_try`.

**Cost.** None.
