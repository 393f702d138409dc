# A large piece of an index hung a delivery

**How it showed.** The job committed, but `run -o` never returned, and the part's holders lost their sessions again and again.

**Cause.** The report of a written part holds its piece of the CSI index, which passed 64 MiB with long or many contig names.

**Fix.** [The sender checks](one-file-locks-every-worker-out.md), and reports a failed step instead. The client then
downloads that part and writes it itself.

**Test.** `a_part_whose_piece_of_the_index_is_too_large_is_delivered_by_the_client`.
