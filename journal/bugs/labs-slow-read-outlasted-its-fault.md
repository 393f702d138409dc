# The lab's slow disk outlasted its fault

CI found it. Once in four runs of one build, the torture with stalling disks failed with "the faults are long over, but job 29 is Running". A review of that failure then showed that a read of 90 kB returned half a minute after its fault had been lifted.

The lab's library slept for a read's whole cost at the rate of that moment. The torture's stalling disk reads 3,000 bytes a second for a few seconds, so one large read stood still for minutes. The run called its faults over and began its deadline of two minutes while one was still in force. So the test's premise was wrong.

A waiting read now looks at the rate four times a second, and pays for its remaining bytes at the new one. The torture's limits, timing, workload and seed are unchanged. Disks that stay stalled for a whole job have their own tests, in `survival/slow_disks.rs`.

`a_read_that_is_under_way_ends_with_its_fault` shows it. The failing run itself left no logs, so that it had this cause is likely, and not proved.
