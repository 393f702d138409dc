# Another file with the same times was taken for the old one

**How it showed.** A folder was renamed so that a path led to another file of equal length, time and `ctime`. The old counts came
back.

**Cause.** Neither a kept run's stamp nor a base's premises had the inode.

**Fix.** Both have it. The device is left out, since its number may change with each mount. A hashed copy is covered by the
checking of its reads.

**Test.** `kept::a_path_that_leads_to_another_file_with_the_same_times_gives_that_files_counts`.

**Attacked.** An independent check moved a symbolic link between two folders whose files had equal lengths, times and `ctime`s, and restarted the
workers. The path through the link then gave the new file's rows, with `--reuse all` and then with `--reuse pileups`. A data set that had been adopted
through the link with `--trust-copies` still gave the rows of the file that was adopted.

**Cost.** A file system whose inode numbers do not last gets no reuse.
