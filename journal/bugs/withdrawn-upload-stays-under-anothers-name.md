# A withdrawn file's blocks stay if it is uploaded under another file's name

**How it showed.** An independent test of withdrawals suspected it from the code. The upload is left out of the data set, but its blocks were not erased.

**Cause.** An upload counted as left out only if the data set had no file of its name.

**Fix.** It also does if that file has another hash.

**Test.** `her_upload_under_the_name_of_anothers_file_is_erased`.

**Cost.** None.
