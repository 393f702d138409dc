# A damaged index crashed the client

**How it showed.** One changed byte of a `.bai` or `.csi` made `sluice run --regions` panic, or abort on an allocation of 290
GB.

**Cause.** The library's parser allocated by the counts in the file, and trusted the numbers of the bins.

**Fix.** `input/index.rs` parses both formats. It allocates nothing by a count, bounds every bin, and returns nothing for an
index that contradicts itself. The three `noodles` crates are gone.

**Test.** `no_changed_byte_of_an_index_loses_a_read_or_fails_the_job` changes every byte of both kinds in two ways.

**Attacked.** An independent check damaged a `.bai` and a `.csi` in 300 ways that change more than one byte: cut short, a word set to an extreme
number, 64 bytes zeroed, or 16 bytes taken out. It also put a named pipe, a folder and a link to `/dev/zero` in the index's place. Every run gave the
rows of the SAM file.

**Cost.** An index of over 256 MiB is ignored.
