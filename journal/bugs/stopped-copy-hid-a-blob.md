# A stopped copy hid a blob from every leader

The simulator found it, with seed 1669 of the expiring cohort: a worker still held a blob of sums long after its job. No erasure would have reached it before that worker's next session. It was not seen on real processes.

The blob was sent to the worker while a task there was computing a copy of it. The inventory for a new leader leaves out the blobs that tasks are making, since those report them. This task was stopped, and reported nothing.

The worker now remembers what it has left out for a copy, and reports that once no task is making it.

`a_blob_that_a_stopped_copy_hid_from_the_inventory_is_not_left_behind` shows it, and a test of the worker's state has the steps.
