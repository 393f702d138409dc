# A report called the comparison of copies a lack of room

**How it showed.** A review of slow nights found it. The report of a lazy adoption said "it lacked room on the disks, or a machine for a copy" of the time in which workers hashed their copies.

**Cause.** Whatever `sluice status` waited for after the maps was booked as a stall, even while the job's own steps went on.

**Fix.** That wait has a cause of its own, `comparison`, which names the worker. It is booked only once the output is made.

**Test.** `a_wait_for_the_hashes_of_a_late_worker_is_called_that`.
