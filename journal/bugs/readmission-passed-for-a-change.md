# A readmission passed for a change

**Found by** `checker.nights --mornings`, and reviews of the fix.

**How it showed.** A person was withdrawn with her outputs, and readmitted. The next night listed her as changed.

**Cause.** Her file's identity was erased with her, so any file differed from it.

**Fix.** The same file with the same labels, under the same sheet, counts as unchanged. A review feared that another index could then change her counts unseen. It cannot: only a file that is given by its path
is read by its index, and changes are always of a data set.

**Test.** `a_readmitted_person_has_changed_only_if_a_sheet_gives_her_other_reads`, and `a_night_goes_by_no_index`, which puts an empty index beside her file.

**Cost.** Under any other sheet she is listed, even if that gives her the same reads.
