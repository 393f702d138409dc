# A file was read with the header of a namesake

**How it showed.** Two data sets each had an `aligned.sam` of one length. One patient's reads went to the other, and the wrong
pileups were kept.

**Cause.** The header cache knew a file by its name, its length and its first 256 bytes.

**Fix.** The engine gives each file an identity (`ReadAt::identity`): its number in the job, the content that is read, and the
inode and `ctime` of a copy without a hash. A file without an identity is not cached.

**Test.** `kept::files_of_one_name_and_length_are_each_read_with_their_own_header`.

**Attacked.** An independent check made six uncompressed BAM files of one name and length, whose headers began with the same comment of 400 bytes.
They had six samples and two orders of the contigs. As six uploads, and as six adoptions, they gave one machine's table, and so did a later job on one
of them from its kept pileups.

**Cost.** Older pileups may be wrong, so their format number was raised and workers delete them.
