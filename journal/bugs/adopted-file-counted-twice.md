# A file that reached a job twice through adoption was counted twice

**How it showed.** A link in an adopted folder, two data sets of one folder, or a data set beside its own path doubled the depths, with exit status 0.

**Cause.** Only the client compared inodes, and only those of the paths that it was given. The leader compared the names of the inputs.

**Fix.** Workers and clients record each file's machine, device, inode and time of birth in the catalog. `meta/duplicates.rs` compares the files of
one length whenever a job or an adoption is accepted, and whenever a job's input gains files or hashes. It is not part of applying the log, so
old logs mean the same. The time of birth guards against inode numbers that are used again, and lets a device change its number.
Files that an earlier release listed are compared by path, and by their two times.

Files that were moved or restored after their adoption are [found by the job](moved-file-counted-twice.md). An uploaded file is known by
[the file that it was read from](upload-counted-beside-its-source.md). Empty files of an earlier release are not compared by their times, which are often equal.

**Test.** `a_file_that_reaches_a_job_twice_is_refused_under_both_names`, `a_link_that_a_late_worker_lists_fails_the_job`, and for the other side
`equal_files_are_two_and_so_are_equal_inodes_of_two_machines`.

**Attacked.** An independent check adopted a file and, as a second data set, a hard link to it. A job on both was refused under both names after a
change of leader with all workers restarted, and again after a restore from a backup. So was the data set beside the link's path, spelt with `..`. A
true copy of the file was counted as a second file.

**Cost.** About 40 bytes in the catalog for each copy. A folder with a link such as `latest` can be adopted only by naming its files.
