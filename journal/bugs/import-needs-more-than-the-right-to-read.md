# An import failed with keys that could only read

A review of imports restored a data set from S3 with keys that could only read. If the export had ever had a withdrawal, each try failed before it made the table. Version 8 did not.

Since an import records an erasure only after a search for old object versions, it needed the right to list those. If the search fails it now warns, goes on, and leaves the erasure unrecorded.

`keys_that_can_only_read_import_a_cohort_that_has_had_a_withdrawal` shows it.
