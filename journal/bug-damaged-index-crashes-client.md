# A damaged index crashed the client

**How it showed.** One changed byte of a `.bai` or `.csi` made `sluice run --regions` panic, or abort on an allocation of 290
GB.

**Cause.** The library's parser allocated by the counts in the file, and trusted the numbers of the bins.

**Fix.** `input/index.rs` parses both formats. It allocates nothing by a count, bounds every bin, and returns nothing for an
index that contradicts itself. The three `noodles` crates are gone.

**Test.** `no_changed_byte_of_an_index_loses_a_read_or_fails_the_job` changes every byte of both kinds in two ways.

**Cost.** An index of over 256 MiB is ignored.
