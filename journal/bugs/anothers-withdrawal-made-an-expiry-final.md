# Another person's withdrawal made an expiry final

**Found by** a reading of the code, and by an independent test of backup and restore.

**How it showed.** A file was dropped, somebody else was withdrawn, and the old night expired. Its backup did not bring it back.

**Cause.** The catalog did not know whose a member was, so a withdrawal erased every member whose file had left the data set.

**Fix.** An append records the hashes of each member's labels, of the names in her file's header, and of its name. A withdrawal erases those that match, and those of which nothing is known.

**Test.** `an_expired_version_with_a_dropped_file_outlives_another_persons_withdrawal`.

**Cost.** The metadata has two or three more hashes for each file of a store.

**A review of the fix** found that a dropped lane stayed if a later sheet had renamed her, and that each withdrawal judged the earlier ones again. The names of her own files now count as hers, and only new withdrawals are judged. `a_dropped_lane_is_erased_though_a_later_sheet_has_renamed_her` shows the first.
