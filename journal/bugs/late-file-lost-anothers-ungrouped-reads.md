# A folder left out another's reads with a withdrawn person's later file

The random histories of raw sheets found it. All read groups of a new file were a withdrawn person's, and its reads without a group were another's. A cluster counted those, and a folder left the whole file out.

The folder judged by the file's columns whether it had such reads, and a new file has no columns yet. It now reads the file to see, as a cluster does.

`a_folder_keeps_anothers_reads_without_a_group_in_a_withdrawn_persons_later_file` shows it.
