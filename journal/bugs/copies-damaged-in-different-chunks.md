# Copies that were damaged in different chunks were not joined

**How it showed.** Each of a block's two copies had one wrong byte, 200 kB apart. Every byte was still on a disk under a good hash, and yet
the file could not be read.

**Cause.** Repair could only copy a whole, good copy.

**Fix.** When a blob of the catalog has no good copy that is up, the leader has the remains of each damaged copy sent to each other holder
in turn, through the slots (`coordinator/src/cluster/joins.rs`). The receiver takes each chunk from a copy that has it under a good hash
(`store/src/join.rs`), and stores the result only if all of it has the catalog's hash. Ordinary repair does the rest. The remains are read by the
catalog's length, so a copy that is cut short, or whose own hashes are damaged, still gives what it has.

No damaged copy is written to. A result that is not whole is kept beside it, so that a third copy can complete it. After the holders, a
worker without a copy is tried, since their disks may take no more writes. That also mends a last copy of which only the hashes are damaged.

At first a join that fell short failed its transfer. The simulator's variation `failing-reads` found that a good copy in the same transfer was
then stored and not counted. Now the transfer succeeds, and the receiver reports the blob only if it is whole.

**Test.** `three_copies_of_an_upload_that_are_all_damaged_are_joined_for_a_job` and
`two_copies_of_an_output_that_are_damaged_in_different_chunks_are_joined` in `sluice`; `copies_that_are_damaged_in_different_places_are_joined`
and `a_join_that_fails_harms_no_copy_and_a_third_can_complete_it` in `store`.

**Cost.** Version 5 has one more kind of item. A blob that cannot be joined is tried again after 10 s, and then at doubling intervals of up to six hours.
Until it is removed, it may take twice its room on each holder, and its room on one more worker.

**Left.** A chunk of 64 KiB that is damaged in every copy is lost, even if different bytes of it are. Adopted files are their owner's, and are
not joined. In the simulator a blob has no chunks, so every join there falls short.

An independent attempt to break the fix damaged both copies of ten blocks. The file was fetched whole although all nodes were killed three times during the joins, and also with two of three
workers' folders made immutable. A removal during the joins left nothing. Read errors were not tried. Joining took about a second for each block: with 96 blocks and immutable folders, the fetch
had not ended after 150 s, though joins went on. Both tests in `sluice` had not ended after 100 s with the old program, and both in `store` fail if the receiver ignores its own copy.

That slowness had a cause: the leader looked for the next join only twice a second, and each worker has one at a time. It now looks as soon as one ends, after a pause
that grows with the number of damaged blobs. In `a_join_follows_the_last_without_a_pause`, six joins that take no time spanned 1.5 s before. The 96 blocks were not tried again.
