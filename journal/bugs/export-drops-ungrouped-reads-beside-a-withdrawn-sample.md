# An export left out somebody whose reads have no group

**Found by** an independent test of exports.

**How it showed.** An archived file had a withdrawn sample's read group, and another person's reads without a group. The cluster counted that person. A first export exited with 0, and had neither her nor a word about the file.

**Cause.** Nobody had looked for such reads in the file, and two steps took "not known" for "none". The export passed over a file whose known lanes were all withdrawn. With that mended, the folder repeated the withdrawal,
asked the file's columns whether it had such reads, and dropped it, since it had no columns yet.

If it was she who withdrew, her counts stayed in the trash, since no erasure goes by a lane that is only presumed.

**Fix.** A withdrawal that cannot read a file asks the store's record of what it has counted there (`has_counted_ungrouped`), and so makes the lane certain.
An export also keeps a file whose unknown reads a sheet has given to somebody who stays. To keep every such file was tried, but then each archived file of a withdrawn person would have brought its name into the export.

**Test.** `an_export_keeps_the_ungrouped_reads_beside_a_withdrawn_persons_in_an_archived_file` and `a_withdrawal_erases_the_ungrouped_reads_of_an_archived_file_also_from_the_trash`.
