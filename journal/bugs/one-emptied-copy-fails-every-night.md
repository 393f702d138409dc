# One emptied copy failed every night

**Found by** an independent test of nights under disk faults.

**How it showed.** A fault left one of an adopted file's two copies empty. Every night failed until that copy was deleted.

**Cause.** Any other length was taken for the owner's correction, though an empty file of reads cannot be adopted.

**Fix.** An empty copy fails a night only if no holder that is up has the old content, and the file has no stand-in. Other content still fails it, and so does a copy that is cut short but not empty.

**Test.** `an_emptied_copy_fails_a_night_only_if_the_file_has_no_other`.

**A review of the fix** found that the night still failed while the sound copy's holder was down. `an_emptied_copy_fails_no_night_while_the_other_holder_is_down` shows that.
