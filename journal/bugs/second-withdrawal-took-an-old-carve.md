# A second withdrawal brought back an old member of a shared file

**Found by** the catalog's model.

**How it showed.** Two samples of a file were readmitted, and one was withdrawn again. The next night read the file.

**Cause.** The file got its earlier key back, and with it a member that lacked the other sample. So nothing was carved from the member that had both.

**Fix.** When a file gains marks, an older member under its new key is forgotten.

**Test.** `a_shared_file_is_not_read_again_when_a_readmitted_sample_is_withdrawn_again`.
