# A flood erased its author's own read from the audit log

**How it showed.** Eve downloaded Ada's data set, asked 50,000 times for the status of a job of Ada's that she may not see, and
the download was gone from the log.

**Cause.** All entries of one user about one owner shared a queue, whose oldest went first.

**Fix.** Within that pair, allowed reads go only if they are the greater part, and the most repeated kind of entry goes first. To
lose a read she must now make tens of thousands of allowed reads of different things of that owner, each of which is logged. The
stored form is unchanged.

**Test.** `no_flood_of_other_requests_about_its_owner_erases_a_download`.
