# Four more kinds of copy counted twice

**Found by** an independent test of the counting, and a review of the samples of reads.

**How it showed.** Each of these doubled a depth, or gave one person two columns, with status 0.

| Input | Cause | Fix |
|---|---|---|
| The same reads, aligned without their pairing | The end of the pair was part of a read's content. | It no longer is. |
| `chrM` beside its file, on a reference that is sorted by name | Only the first 32 contigs had their first reads sampled. | Those are now the longest, and those with the shortest names. To sample all would add 75 bytes a contig to each file's ledger entry. |
| A binned copy under another sample's name | Across samples, only equal qualities were evidence. | So are equal names with qualities that rise and fall alike, far more than those of two different reads do. |
| One amplicon in two files, between their others | It lay where touching regions have their border. | Reads that begin at one position are no border if they are at least 16, and a sixteenth of a file's sample. |

**Test.** Those of `shared_reads.rs` whose names have `pairing`, `an_amplicon` and `scaffolds`.

**Cost.** The comparison of files sorts their sampled reads once more, which was not timed. Amplicons that were cut by a region which ends inside one may be refused.
