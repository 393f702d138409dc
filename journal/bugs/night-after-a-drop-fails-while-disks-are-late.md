# A night after a drop failed while disks were late

**Found by** an independent test of nights under faults.

**How it showed.** A file had been dropped, and the workers' second disks were mounted 15 seconds late. A night that delivers changes failed at once, called the last output lost, and advised removing it.

**Cause.** A blob counted as lost once every worker had joined without it, even one that had reported a failed disk.

**Fix.** A night that needs a lost batch, and cannot make it again, waits while any worker on the roster does without a disk. One that can make it again still does so at once.

**Test.** `changes_after_a_drop_wait_for_late_disks`.

**Cost.** If the disk is dead, such a night fails only after `--input-timeout`. Its status says what it waits for.
