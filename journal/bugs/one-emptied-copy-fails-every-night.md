# One emptied copy failed every night

**Found by** an independent test of nights under disk faults.

**How it showed.** A fault left one of an adopted file's two copies empty. Every night failed until that copy was deleted.

**Cause.** Any other length was taken for the owner's correction, though an empty file of reads cannot be adopted.

**Fix.** An empty copy fails a night only if no holder that is up has the old content, and the file has no stand-in. The same holds for a shorter copy that lacks its end, which could not be adopted either.
Other content still fails it. So does SAM that is cut exactly between two lines, since its owner may have meant that.

**Test.** `an_emptied_copy_fails_a_night_only_if_the_file_has_no_other` and `a_copy_that_is_cut_short_fails_no_night_while_another_is_sound`.

**A review of the fix** found that the night still failed while the sound copy's holder was down. `an_emptied_copy_fails_no_night_while_the_other_holder_is_down` shows that.
