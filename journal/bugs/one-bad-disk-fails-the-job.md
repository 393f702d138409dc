# One bad disk failed a job

**How it showed.** One worker of four flipped a bit in each of its runs, and the job "failed 64 times".

**Cause.** The damaged map outputs were found one at a time, and counted against the partition.

**Fix.** The limit is gone. After four damaged segments, all of a worker's outputs that are still needed are given up at
once. If only one other worker is left, the bad one maps nothing for a while but still takes copies.

**Test.** `a_job_outlives_a_disk_that_has_damaged_a_hundred_map_outputs`.
`a_job_whose_segments_are_always_corrupt_fails_and_says_why` relied on the limit: its job now gets through. So it has
every segment corrupt, and a timeout of a minute.
The first of these tests does not reach the old limit, so it counts the damaged segments that are found: 9, against over 50
if a blamed worker's outputs are kept. The fix was also seen to work with real processes and a disk that flips bits.

**Attacked.** An independent check overwrote 8 random bytes of every run and inbox on two of four workers, about three times a second for the whole of
a `variants` job in two stages and four waves. After 226 such writes it committed one machine's output, in 22 s against 11 s without them.

**Cost.** Sound outputs of a blamed worker are made again. If all disks are bad, the job fails only after
`--input-timeout`.
