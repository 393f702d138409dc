# A relabel of some files let a withdrawal guess

A review found this before any release. Two lanes had `LAB7` in their headers, and a relabel gave one of them to Ann. Withdrawing Ann was confirmed and left the other counted. Withdrawing `LAB7` deleted that other upload without asking.

Since [mending a swap](mending-a-swap-made-all-other-files-unknown.md) no longer makes the other files unknown, any sheet that lacked a file left all other headers trusted.

A withdrawal now doubts a header whose name a sheet has overruled in another file. A sheet that gives most files names which no header has leaves the rest unknown, as it did before.
`a_withdrawal_doubts_a_header_whose_name_a_relabel_has_corrected_in_another_file` and `a_relabel_that_renames_most_files_leaves_the_others_unknown` show it.
