# A report called the comparison of copies a lack of room

**How it showed.** A review of slow nights found it. The report of a lazy adoption said "it lacked room on the disks, or a machine for a copy" of the time in which workers hashed their copies.

**Cause.** Whatever `sluice status` waited for after the maps was booked as a stall, even while the job's own steps went on.

**Fix.** That wait is booked only once the output is made. It then names the worker, and the report says that it waited to compare the input's copies there.

**Test.** `a_wait_for_the_hashes_of_a_late_worker_names_that_worker`.
