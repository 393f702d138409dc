# A restore lost the pileups of a withdrawn person's relatives

**Found by** a review of the fix for archived files.

**How it showed.** After a backup, she was withdrawn from an archived file of three. With that backup restored, nights failed for lack of the file.

**Cause.** A carved batch had no label, and a store took in only batches with members that it knew.

**Fix.** A label lists its batch's carved members with their files' keys, also after merges. A store takes in one for which it has yet to carve a member.

**Test.** `a_restored_store_takes_back_what_was_carved_after_its_backup`.
