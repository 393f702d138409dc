# Pileups by person

## The problem

A store added up all reads of a column before it stored them. So a pooled store could not take one person out of a shared file, and a withdrawal cost the relatives their pileups if that file was archived.
A sheet that only renamed a sample had its files read again, and failed if they were gone. Two expected failures showed the first, and a refusal that went with it.

Both had one cause. A map left only a *hash* of the names that it had given. Carving had to guess from sheets, marks and pseudonyms which records were whose, and `left_out.rs` had 215 lines of such guesses.

## The rule

**A stored record belongs to a unit: the read groups of one file that have one person, one name in the header and one column.** A column's units are added up when they are read.
Each map notes the unit of every read group, and whether it counted. A withdrawal or a new name then copies whole units, and needs neither the file nor the sheet by which it was counted.

| Option | Verdict |
|---|---|
| A record for each read group | Any relabel would be free. But a sample in four lanes takes [1.74 times the bytes](next-store-format.md#options-that-lost). |
| A table in each version, from units to columns | No copy at all, and [the next format](next-store-format.md) has it. In today's, every range's summary would need the table, and so would each baseline that is remembered after its output has gone. One renaming of a whole cohort would make every later night cost more. |
| The column's name in the key, a suffix for further units, and a copy for a new name | Chosen. Files with one unit for each column have the same records as before, so kept pileups still fill a store, and no reader of versions has changed. A renaming costs one local copy, once. |
| Pooled jobs on the ordinary store | Not built. The key of a pooled store must stay, and the checksums by which equal reads are found depend on the column's name. A pooled job would find fewer copies than one machine does. |

Two sheets that take turns copy the members back and forth. They used to read the files back and forth.

## What a copy cannot know

The checksums of a renamed member are those of its old name. Its sampled reads get the new one, but a copy of a few plain reads is found only by its sum. The number of reads and the first names do not depend on the name.
So the review compares those, and has the file read again only if they agree and it is still there.

A unit cannot be divided. Two files that differ only in whose one read is give the same sum, and need different results when one person withdraws. That matters for stores that earlier releases pooled, and for a header that a sheet or a relabel divides later. The catalog records the units of each member that does not go by its header.
A withdrawal that would divide one says which files are lost, and asks. A night that finds such a relabelled file stores it anew, before anybody withdraws.

## A batch that is partly lost

An erasure rewrote a batch in all ranges or in none, and so waited for ever for a range that was gone. Now a rewrite keeps the lost blobs, and replaces the others. The catalog knows whose records each blob has.
If a lost one comes back, it serves the others again, and is rewritten in its turn. Dropping the batch would have been simpler, but its disks may only be late.
A shared file's member that is lost in any range cannot be carved. It is given up once no worker lacks a disk, and the others in that file then need it again, as they did already.

## The stored format

Blobs are still `SLBATCH1`, and the store's key has not changed.

| Piece | Is |
|---|---|
| A record's key | the window, any long indel, and the unit. A column's first unit is its name. Any other adds two zero bytes and the number of its first read group, in decimal. The rest of a file has the number 0, and comes last. |
| A member, in each blob | its number, its identity and its columns |
| A ledger's entry | the file's name, the labelling key, the notes, the counters, the marks and the reads. One more byte follows if the member was renamed. |
| A note | the read groups, five facts about the map, and then the *lane map*: for the rest and for each group its column, its unit and whether it counted. A withheld group has only a hash of its header's name. |

A note of versions 5 to 7 ends before the lane map. [`hashed.rs`](../crates/pileups/src/note/hashed.rs) tries the job's sheet, the header and the member's one column, and the old hash proves which it was.
If none fits, the member is as it always was: its file is read.

## Wrong guesses

- The first carving dropped every unit whose stored name was withdrawn. After a relabel that name may be on another person's reads, which would have been lost. Only the catalog's record decides now, or else the present job's names.
- The first maps failed whenever a recorded person's column had a withdrawn name. The plain model found a sound night that this refused: its sheet gave a new file to somebody who had left. Those reads are left out, and only a header with that name fails a job.
- Carving took a file's reads without a group to be gone with the withdrawn sample whose unit they shared, since a sheet's line had put them there. A pooled store has no sheet, and joins them to any sample with the file's name. It then left another person's reads out in silence, as the plain model found with seed 7610013. Now a pooled night stores them apart, and a copy that has lost them needs the file.
- The leader knew a batch by its first blob. A rewrite that kept a lost ledger therefore looked like no change, and its new blobs were taken for garbage. The catalog's model could not see that, and the tests with real workers did.

## Tests

`pooled_renamed_and_joined_columns_outlast_withdrawals_without_their_files` runs the real tasks against one machine, and demands that a recount changes nobody. The plain model's `pooled_renamed_and_joined_columns_need_no_file_after_withdrawals` does so on clusters.
The three expected failures are tests now. That of the lost ranges waits for its condition, in place of 15 seconds. No time was measured.
