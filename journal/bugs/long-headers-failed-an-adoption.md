# An adoption of 60,000 files with long headers was refused

**Found by.** An independent test of the stated limits.

**How it showed.** The adoption was refused below its limit of 100,000 files, since "the list of the folder's files" was too large.

**Cause.** A worker's listing has each file's read groups, and had to fit in one message of 64 MiB.

**Fix.** A larger listing is sent in pieces, which the leader joins before anything sees them. One of over 256 MiB is refused, and the limits say so.

**Cost.** Protocol 9 has one more message. Such an adoption is still one entry of the log.

**Test.** `a_folder_whose_listing_fits_in_no_message_is_adopted_whole`.
