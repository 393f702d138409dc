# Mates in a store

## The problem

`--count-mates-once` had no cohort store, and so no changes, no coverage and no allele without a row. Each pair left a record under its name, and the reducer counted what was
left of the overlaps from the reads themselves, with the reference.

## What was built

**Each read claims the positions that it keeps,** under a hash of its name. It *offers* its counts in its mate's half.

**An offer has its counts ready-made,** as a pileup of one read. Settling it is cutting that pileup by position, so no reader needs the reference or the options. Claims are settled
in the one place where a sample's files are added up, so the sums, the index, exports and look-ups needed no change.

**An offer waits in the mapper for its mate,** which mostly keeps all of it. Only the rest is counted and emitted.

## What was taken out

In "Give --count-mates-once a cohort store", a pair that met in a mapper left no record at all. A night then shuffled only 1.05 times the bytes of one without the option.
A third read of that name could no longer see the pair, so the rule was changed: two reads of one file whose mate fields mirror each other were a *couple*, and concerned no other read.

Names are required to tell pairs apart, but merged runs can break that, and the counts then depended on the plan in three ways.

| Input | What decided the counts |
|---|---|
| Two pairs with one name, the same positions and the same `TLEN` | The splits chose which reads were joined. Three split sizes gave three outputs. |
| A couple and a third namesake | `--regions` left one read of the couple out, which freed the other to take bases from the third. A site had depth 1 with the option and 2 without. |
| Such pairs in two files of one length | Files were told apart by their lengths. An append joins reads file by file, and a reducer did not. |

Such input cannot be refused alike under every plan either, since finding it needs a record of each pair. So the rule is again that a read yields to any namesake on the other side, and each pair leaves its record.
That rule asks only about reads which span the position, so neither splits nor regions can change it.

| Other option | Why not |
|---|---|
| Drop any two namesakes that meet | With three of one name, the answer depends on the splits. |
| Drop a file's couples only in the append, which sees them all | Whether a read is of a couple still depends on a mate that `--regions` may leave out. |
| Join only reads whose mate fields mirror each other | Reads that a tool has clipped without updating those fields would be counted twice, which they were not. |
| Refuse mates in different files | A file does not show whether a missing mate was filtered out or lies elsewhere. |
| Go by the `MC` tag or by `TLEN` alone | A read would give up bases that its filtered mate does not count. |

## Figures

Six made-up samples with 58 MB of BAM, on three workers, with `--deliver changes`. These are bytes, from one run each.

| | Without the option | With it | Ratio |
|---|---|---|---|
| Shuffled | 1,914,544 | 7,110,938 | 3.7 |
| The store | 3.43 MB | 13.7 MB | 4.0 |

Version 7 shuffled 5,048,746 bytes with the option, and had no store. Its keys had the names, which compress better here than their hashes of 16 bytes.

## What is left

One record for all of a sample's pairs in a window, with shorter hashes, should be much smaller. The map with the option still counts read by read, and was not timed.
