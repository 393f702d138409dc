# Mates in a store

## The problem

`--count-mates-once` had no cohort store, and so no changes, no coverage and no allele without a row. Each pair left a record under its name, and the reducer counted what was
left of the overlaps from the reads themselves, with the reference. A night shuffled 42 times the bytes of one without the option.

## What was built

**A pair that meets in a mapper leaves nothing.** The first read counts its own half and waits in a table. The second settles both. A table that is full, and the end of the split, turn the waiting reads into claims.

**A claim has its counts ready-made,** as a pileup of one read. Settling it is cutting that pileup by position, so no reader needs the reference or the options.

**An append settles the pairs of one file,** which were parted by a split or by the file's order. The store keeps only the claims that are still open: those of reads whose mates are filtered out, missing or in another file,
or whose mate fields are wrong. They are settled in the one place where a sample's files are added up, so the sums, the index, exports and look-ups needed no change.

## The rule had to change for namesakes

The old rule let a read yield to any namesake on the other side. A pair that is dropped in a mapper cannot be seen by a third read of its name in another split, so the counts would have depended on the splits.
Names were always required to tell pairs apart, but merged runs can break that.

| Option | Why not |
|---|---|
| Keep a hash of each pair's name | Four bytes a pair nearly double a pileup, and they would have to stay for ever, since a later file may have a namesake. |
| Drop any two namesakes that meet | With three of one name, the answer depends on the splits. |
| Join only reads whose mate fields mirror each other | Reads that a tool has clipped without updating those fields would be counted twice, which they were not. |
| Refuse mates in different files | A file does not show whether a missing mate was filtered out or lies elsewhere. |
| Go by the `MC` tag or by `TLEN` alone | A read would give up bases that its filtered mate does not count. |

So two reads of one file whose fields mirror each other are a *couple*, and concern no other read. All others go by the old rule. A reducer must come to the same as a mapper, so a read that may be of a couple sends a claim to every window
that its template reaches, even an empty one. That is why a couple's template is bounded. Files are told apart by their lengths, which every job and every copy of a member agree on.

Input whose names tell pairs apart has the same counts as before. The test with 4,000 reads of three names passes with its old oracle, since none of its reads mirror each other.
One case still depends on the splits: two different pairs in one file with the same name, positions and length. No record of bounded size could settle it.

## Figures

Six made-up samples with 60 MB of BAM, on three workers, with `--deliver changes`. These are bytes, from one run each.

| | Without the option | With it | Ratio |
|---|---|---|---|
| Shuffled | 1,569,590 | 1,655,192 | 1.05 |
| Copied to other homes | 3,473,914 | 3,517,292 | 1.01 |
| Shuffled, with `--min-mapq 20` | 1,589,782 | 1,617,801 | 1.02 |

## What is left

A filtered read does not tell its mate that it exists, so each read whose mate alone is filtered out stays a claim. The map with the option still counts read by read, and was not timed.
