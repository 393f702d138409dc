# Empty blocks and long skips took quadratic time

**How it showed.** A BAM of 5.6 MB with 200,000 empty blocks inside a record was not counted in a minute. One of 1 kB with
4,000 skips of 268 million bases took 40 s.

**Cause.** The guesser read the rest of the run again from each of its blocks. A gap took one step for each window of each
read.

**Fix.** The guesser passes a run once, and stops 64 kB beyond its split. It also accepts spaces in read names. Gaps that
fill 16 windows or more are noted by their two ends, added up, and emitted once for each window.

**Test.** `no_split_reads_a_run_of_empty_blocks_again_and_again` counts the bytes read. `long_skips_are_counted_together` had
not ended after 200 s on the old code.

**Cost.** A mapper holds up to 16,384 such ends.
