# One job had every worker quarantined

**How it showed.** A `stream` job shipped a file with a name of 300 bytes. Each worker in turn was quarantined for all
users.

**Cause.** Every I/O error in a scratch folder was taken for a bad disk.

**Fix.** Such names are refused, and an error that comes of a name is the job's. A reference that keeps turning out
damaged pauses only its own job on that worker.

**Test.** `a_name_that_no_file_can_have_is_not_taken_for_a_bad_disk`.

**Cost.** None.
