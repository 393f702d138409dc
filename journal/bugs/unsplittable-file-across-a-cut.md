# A file that could not be split was never mapped if no worker reached all of its blocks

**How it showed.** Five workers stood in a ring, and each reached only its neighbours. A job over an uploaded gzip file mapped nothing, said
nothing, and outlasted `--input-timeout`.

**Cause.** A crew is enough if each block is within reach of one of its workers. But one worker has to read all of such a file.

**Fix.** The blocks that the crew's anchor cannot reach are copied to workers that it can, and the split then moves to it. The anchor reaches
all of the crew, so one hop is always enough. Repair leaves these copies alone until the job has ended. If no worker can take one, the status
says so, and the job fails after `--input-timeout`.

**Test.** `a_file_that_cannot_be_split_is_mapped_though_no_worker_reaches_all_of_its_blocks` and
`a_job_that_finds_no_room_to_relay_a_block_says_so_and_gives_up` in `sim`.

**Cost.** Those blocks cross the switch twice, and each may keep one spare copy afterwards.

An independent attempt to break this used real processes in such a ring. While blocks were being relayed, it restarted the leader, restarted three workers,
wiped one, drained one, cancelled and resubmitted the job, and tried to remove the data set. Each time the answer was right, the slots were never exceeded, and the
copies went with their data set.
