# A folder's changes missed that a readmitted sample had lost his sex

An independent test of readmissions found it. A man was withdrawn, readmitted and added again between two deliveries. He was then called diploid on X, and was not listed.

Changed sexes are found by their revisions, and the withdrawal deleted the revision with the sex. It now leaves an empty remark with a new revision.
`a_sample_that_is_readmitted_without_its_sex_has_changed` shows it.
