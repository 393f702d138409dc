# A withdrawal advised to drop another person's file

An independent test of losses found it. After a swap, an archived file had only her name and another's reads. The withdrawal could not read it for reads without a group, and advised `data drop`, which erased the other's only counts.

The advice was the same for every unread file. It is gone. With `--confirm` the withdrawal does without the file, takes her lanes, and keeps the file for whatever else it may have.

`a_withdrawal_needs_no_archived_file_to_be_dropped` shows it.
