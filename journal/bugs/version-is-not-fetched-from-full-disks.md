# A version was not fetched from full disks

**Found by** an independent test of cohort stores. Another found that a withdrawal fails too.

**How it shows.** With every worker's disk full, a question fails, and so does a version's delivery through the client. The error names the full disk. A delivery that the workers write themselves succeeds.

**Cause.** What a worker selects for a client becomes a blob on its disk, from which a transfer can be resumed.

**Fix.** A selection is gathered in memory, and stays there if the disk refuses it. One that has been sent gives way to the next.

**Test.** `a_version_is_fetched_and_a_person_withdrawn_while_all_disks_are_full`.

**Cost.** Up to 64 MiB of a worker's memory while its disks are full, beside each step's buffer. A selection that is larger than that, or than a quarter of a thread's memory, still needs room on a disk.
