# The changes of 2,048 or more samples could not be delivered

An independent test of large nights found it. The job committed, but every delivery of its changes failed with "malformed blob", and so did every later night, on a cluster and in a folder.

From 2,048 columns on, threads share a part's samples out. That asked for all members of the version, but the part for `new-samples.vcf.gz` has only the batches of the new ones.
It now asks only for the members whose columns it writes.

`large_changes.rs` shows it for both. It reaches the threshold with two files of 1,100 read groups each.
