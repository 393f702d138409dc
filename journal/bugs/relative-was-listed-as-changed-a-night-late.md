# A withdrawn person's relative was listed as changed a night late

**Found by** CI, in `checker.nights --mornings`.

**How it showed.** A reader's `changes.tsv` listed a sample whose files had not changed since her last night.

**Cause.** A reader may not add to a store, so her first night after the withdrawal used the carved pileups, which keep their old identity. The owner's next night read the file again, which gives a new one.

**Fix.** No night uses carved pileups while a holder has their file. If all holders are down the line still comes late, which is a known issue. The judge allows that line, or its absence, only for such a relative whose own reads are the same.

The same run showed that the judge still expected a refusal for an unshifted indel that reads show. Such an indel is now counted, and the judge checks its counts.

**Test.** None of its own.
