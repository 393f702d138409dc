# A split went back for ever to a worker that could not fetch it

**How it showed.** The blocks of a gzipped file lay on both sides of a cut. Nothing was mapped after 600 s, and the one worker that reached
everyone stayed idle.

**Cause.** A failed fetch only gave the attempt up, and the split went to a holder of its first block again.

**Fix.** An attempt whose worker is cut off from all holders of some range moves to a worker that can get every range, even one that holds
none of them (`job/policy/fetching.rs`).

**Test.** `a_file_that_cannot_be_split_goes_to_the_worker_that_reaches_all_of_its_blocks` in `sim`.

**Attacked.** An independent check uploaded a gzip file in blocks of 128 kB to five workers, and dropped only what two of them sent to two others. It
restarted the fifth, which reached all, and the leader, 3 s into a `kmers` job. The job gave one machine's output 6 s later.

**Cost.** That worker may run one split more than it has threads.
