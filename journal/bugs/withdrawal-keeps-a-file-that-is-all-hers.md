# A withdrawal keeps a file that is all hers

**How it showed.** In an independent test of withdrawals, one of her file's two read groups had a misspelt sample, and the sheet gave both to her. The file was kept as shared, and `data get` handed it out.

**Cause.** A file with more names in its header than in the output was taken to have somebody whom the output had left out.

**Fix.** An output with a sheet names the files only if all whom it left out are still withdrawn. So if it has counted the whole data set, its names for a file are all that matter.

**Test.** `a_file_is_dropped_if_the_sheet_gives_her_all_of_its_read_groups`.

**Cost.** None.
