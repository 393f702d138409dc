# The header of a file that was only ever withheld stayed in the trash

**Found by** CI, in `checker.nights`. The scene came by chance, in one of many runs.

**How it showed.** A top-up came with a typing error in its header. Its sample was withdrawn, and only then did the night's sheet say whose the file was. After the erasure, three trashes still had the misspelt name.

**Cause.** The night left the reads out, as it should. But the file became a member, whose record has the file's name and the ids of its read groups. Its batch was labelled with the one lane that was not withheld, that of reads without a group.
The next withdrawal dropped the file and erased the withdrawn lane, which no batch had. No read was left behind.

**Fix.** When a withdrawal erases the last reads of a file, the stores erase that file's empty lanes too.

**The judge was wrong as well.** It expected that night to count the withdrawn sample, since it recorded a sheet only after it had worked out the columns. It also expected any withdrawal to drop such a file, where only one that names its sample does.
Both rules are still exact, and each has a forged record for the new case. The registrar now plays this scene in every round.

**Left.** While an output is kept that was made with that file in the data set, the store keeps the file's record. An independent run found that. It is the [known issue](../../docs/reference/known-issues.md#withdrawals-and-rights) about the IDs of read groups,
and the guide says that a file's pileups go with the last output that has the file. So the registrar removes such outputs before it searches the disks, as it does subsets. It then still demands that no trace is left.

**Test.** `a_withdrawal_erases_the_header_of_a_file_that_was_only_ever_withheld`.
