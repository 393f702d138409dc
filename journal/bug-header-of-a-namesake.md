# A file was read with the header of a namesake

**How it showed.** Two data sets each had an `aligned.sam` of one length. One patient's reads went to the other, and the wrong
pileups were kept.

**Cause.** The header cache knew a file by its name, its length and its first 256 bytes.

**Fix.** The engine gives each file an identity (`ReadAt::identity`): its number in the job, the content that is read, and the
inode and `ctime` of a copy without a hash. A file without an identity is not cached.

**Test.** `kept::files_of_one_name_and_length_are_each_read_with_their_own_header`.

**Cost.** Older pileups may be wrong, so their format number was raised and workers delete them.
