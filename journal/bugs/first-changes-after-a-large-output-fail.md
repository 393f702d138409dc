# The first changes after a large whole output asked for `--since`

An independent test of a cohort of 50,000 files found it. The first night said that the samples of the whole output were no longer known, though that output was kept.

An ordinary output's samples are known by its provenance. One of over 4 MiB was dropped without a word, and so were a user's older ones beyond 8 MiB in all.
A provenance is now recorded at any size. For each set of options, the newest and the last delivered one stay while their outputs do. They count towards the user's quota of metadata, which refuses at its bound.

`the_first_changes_count_from_a_whole_output_whose_samples_take_megabytes` shows it with long names in place of many files.
