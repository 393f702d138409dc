# An export left out the counts for other references

**Found by** a review of how a store keeps a file's last counts.

**How it showed.** A data set was counted with two references, its files were archived, and it was rebuilt from its export. Nights with one of the two then needed the files.

**Cause.** The export carried one member of each file. The import also made its store under the longer reference's key, where no job with the shorter one looks. And all carved members of a file had one mark, so the export could not tell them apart.

**Fix.** The export [carries the spares](../last-counts.md#spares-in-an-export) and the store's first key, and the import brings both back.

**Test.** `an_export_restores_the_counts_for_each_reference_whichever_was_used_last`, and three more of exports in `last_counts/archived.rs`.
