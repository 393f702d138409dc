# A name may refuse, but only lanes may erase

An export or an import exchanged withdrawals by name, and then made its checks. We wrote a model of two studies that number their samples alike, with wrong URLs, moves and copies.
The old code failed over 130 of its 150 histories. It lost persons who had never withdrawn, gave two persons one column, undid relabels, let another study withdraw a control, and erased readmitted persons.

## Three questions

**Which reads does a withdrawal take?** Those that it lists by content and read group. If the receiver counts some of those under the withdrawn name, the rest of that column goes too, unless it is in doubt.
Taking only the listed reads would leave a withdrawn person's second lane behind, and a folder cannot keep reads under a withdrawn name. Any other holder of the name gives a refusal.

**Which side has the later word?** Each keeps a set of events, which are its readmissions and relabels, each with an id. The sets are merged when the two sides agree. A withdrawal passes only from a side that has all of the receiver's readmissions of that name.

| Option | Why not |
|---|---|
| Keep readmissions in the link, and find that by the cohort's id | A stale copy has the same id, and the link was cleared by the original. |
| Count each name's readmissions | Two sides reach one count by different histories. |
| Compare clocks | They are those of different machines. |
| Refuse every conflict of names | No export would follow a relabel on the cluster. |

**Is this the data set's own cohort?** Only then do proven withdrawals pass before the checks, so that a clash of file names holds up no erasure. The link has the cohort's id.
After a move, or for a link of version 8, the files must bear that out: several in common, one side's all known to the other, or records with the same mark, which only carrying gives.
An export to any other cohort is refused, unless the data set knows all of its files.

## Wrong guesses

We first linked the two only after all checks. A command that was killed while it erased then left an export that no withdrawal named, as an old test showed.
We also first resent only members that were surely missed. Workers that have just died are awaited for a while, and an import in that time sent nothing.

## What it costs

- Version 8 did not record which side had relabelled, nor all readmissions. Where that matters, the first export is refused, and names the command that settles it.
- An import from a folder that it may not write cannot tell it of a readmission. That person's next withdrawal must be made on both sides.
- One person who has different files on the two sides, and none in common, must be renamed for the command that joins them.
- A command compares the two lists of files a few more times than before.
