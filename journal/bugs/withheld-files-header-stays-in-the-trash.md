# The header of a file that was only ever withheld stayed in the trash

**Found by** CI, in `checker.nights`. The scene came by chance, in one of many runs.

**How it showed.** A top-up came with a typing error in its header. Its sample was withdrawn, and only then did the night's sheet say whose the file was. After the erasure, three trashes still had the misspelt name.

**Cause.** The night left the reads out, as it should. But the file became a member, whose record has the file's name and the ids of its read groups. Its batch was labelled with the one lane that was not withheld, that of reads without a group.
The next withdrawal dropped the file and erased the withdrawn lane, which no batch had. No read was left behind.

**Fix.** When a withdrawal erases the last reads of a file, the stores erase that file's empty lanes too.

**The judge was wrong as well.** It expected that night to count the withdrawn sample, since it recorded a sheet only after it had worked out the columns. It also expected any withdrawal to drop such a file, where only one that names its sample does.
Both rules are still exact, and each has a forged record for the new case. The registrar now plays this scene in every round.

**Test.** `a_withdrawal_erases_the_header_of_a_file_that_was_only_ever_withheld`.

## The record itself

That fix erased the member once no output had it. But an output that has only an empty member does not hold the sample, so no withdrawal removes it, and the name stayed for as long as it did.
A shared file's record kept the IDs of its withheld read groups for good. For a while the check removed such outputs before its search, and so saw neither.

| Option | Why it lost or won |
|---|---|
| Leave the withheld groups out of the note, as the folder did. | A sheet that still names one would find the member unfit, and ask for a file that may be archived. It also leaves the file's name. |
| Give a wholly withheld file no member. | Every count of lacking files, and every readmission, would need a third state. |
| Have the leader send the names with each review. | That goes over all files every night. |
| **Store hashes, which a job resolves by its own sheet.** | Chosen. A job needs such a text only to compare it with its sheet, and then it has the text. The record's format stays as it is. |

So the rule of both homes is that a store keeps only hashes of whatever tells of reads that it withholds (`mapreduce/src/pseudonyms.rs`). Whoever guesses a name can still test the guess, as with the catalog's own hashes.
What version 7 wrote of withheld reads is [concealed after the upgrade](../names-after-a-withdrawal.md).

**Tests.** `an_erasure_leaves_no_id_of_a_withdrawn_read_group_of_a_shared_file`, `a_store_keeps_neither_the_name_nor_the_header_of_a_late_file`, and the registrar's search, which keeps those outputs again.
