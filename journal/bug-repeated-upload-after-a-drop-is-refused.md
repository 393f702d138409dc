# A repeated upload was refused after one of its files was dropped

**How it showed.** `data put` with its token ended with status 1, as if it had done nothing, once `data drop` had taken out one of its files. So did `data adopt`.

**Cause.** Besides comparing the request with the first one, the leader demanded that the data set still had every file. An adoption was compared only with the present files.

**Fix.** Both are compared with the files that the data set was made with. The repeat changes nothing, so it brings back no file that was withdrawn. The blocks of the files that remain must still have their copies.

**Test.** `a_request_that_made_a_data_set_is_confirmed_again_after_edits_and_undoes_none`.

**Cost.** None.

**Left.** The first files are not recorded for a data set from before protocol 5, nor for one that `run --adopt` made, so after an edit those repeats are still refused, and change nothing.
