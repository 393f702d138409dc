# A repeated upload was refused after one of its files was dropped

**How it showed.** `data put` with its token ended with status 1, as if it had done nothing, once `data drop` had taken out one of its files. So did `data adopt`.

**Cause.** Besides comparing the request with the first one, the leader demanded that the data set still had every file. An adoption was compared only with the present files.

**Fix.** Both are compared with the files that the data set was made with. The repeat changes nothing, so it brings back no file that was withdrawn. The blocks of the files that remain must still have their copies.
An independent attempt to break the fix found `data adopt --lazy` still refused, since such a data set begins with no files. Its first edit now records their names, lengths and times.

**Test.** `a_request_that_made_a_data_set_is_confirmed_again_after_edits_and_undoes_none` and `a_lazy_adoption_is_confirmed_again_after_edits_and_undoes_none`.

**Cost.** None.

**Left.** The first files are not known of a data set that version 4 [edited before its last snapshot](old-upload-is-not-repeated.md), so its repeat is refused, and changes nothing. So is that of a lazy adoption
that has been edited, if one of its copies is out of reach, or was touched after it had left the data set. Any other touched copy is compared by its hash, which `a_lazy_adoption_is_repeated_after_a_touch_but_not_after_a_write` shows.
A job's token, as in `run --adopt`, is refused after an edit on purpose.
