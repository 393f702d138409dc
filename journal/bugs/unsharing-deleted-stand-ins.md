# Withdrawing a share deleted the last copies of a file

**Found by** an independent test of the promises about copies.

**How it showed.** A folder was unshared for five seconds, and the stand-ins of its files were unlinked.

**Cause.** The review passed over files that their owner might not read.

**Fix.** Rights decide who reads, and not what is kept.

**Test.** `a_stand_in_outlasts_a_share_but_goes_with_its_file_even_from_a_worker_that_was_down`.

The script that found it destroys two of four workers. Since [rights fail closed](../rights-fail-closed.md), `unshare` then takes effect but ends with status 4, and the script stops before its check.
`the_last_copies_of_a_file_outlast_the_unsharing_of_its_folder` takes the same steps with five workers, and so reaches it.

**Cost.** Such stand-ins take room until their data set is removed.
