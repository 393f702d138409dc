# A restart failed a night with an archived file

**Found by** an independent test of nights under faults.

**How it showed.** An ordinary job was submitted while the workers restarted. It left its cohort store, and then failed for lack of a file that only the store had. Disks that were mounted late did the same.

**Cause.** A night that can do without its store left it at the first wait, without asking whether its files could be read.

**Fix.** It first asks the files' holders. While some file is not found it stays, and waits for the store as a night that delivers changes does. Staying for good would have been wrong: a holder that is merely down looks like an archive, and a reader's job would then wait for a store that it does not need. So the search goes on, and ends the stay.

**Test.** `a_night_with_an_archived_file_outlasts_a_restart_of_the_workers` and `a_night_with_an_archived_file_waits_for_late_disks`.

**Cost.** One more look at each adopted file before a night leaves a store that has failed it, and one every 30 seconds while it stays. If neither the store nor the file's holders return, the job fails after up to twice `--input-timeout`.
