# An export that had been moved erased a readmitted sample

An independent test of exports and imports moved a folder after a readmission on the cluster. The next export withdrew her again. A stale copy did the same, and so did an import after a restore.

Readmissions were kept in the link of one URL. Each side now keeps its own, and a withdrawal passes only from a side that has heard of them all.

`no_copy_of_an_export_withdraws_a_readmitted_sample_again` shows it.
