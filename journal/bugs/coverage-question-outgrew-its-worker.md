# A question took several times its worker's memory

**Found by.** An independent test of the stated limits. The bands and the carriers were found by a review of the fix.

**How it showed.** The depth at each base of one gene, for 5,000 samples, took several times the 128 MiB of a worker. Another such question took 3.4 GB on a worker of 1 GiB.

**Cause.** A holder kept the sums of all regions and samples of its part, and then packed a copy. A question about rows had a like fault: its band could have 128 million cells, and its carriers were bounded only by a number of rows.

**Fix.** Coverage is written as a series. Each share of the samples reads on until it has a few megabytes of sums, and the client adds the pieces up. The regions of a window are found by a sweep, in place of a table of all windows.
An executor tells a look-up its worker's memory (`LookUpMemory`). A band takes half of the pool at most, and borrows that as a task does for a large record. Carriers are listed in stretches that their rows' read counts bound.
The question above now takes that worker from 7 to 36 MiB.

**Cost.** A window whose cells do not fit is read once for each band. With the default of 1 GiB that begins at about 27 million cells, so the workers of 100,000 samples should have 4 GiB to answer as fast as before. Nothing was timed.
The client still holds all lines, and a delivery's bands still have their fixed size.

**Test.** `ask_for_many_lines` in `crates/variants/tests/memory.rs`.
