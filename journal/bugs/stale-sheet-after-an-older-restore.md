# A stale sheet still omitted a person if the backup had no sheet

**How it showed.** An independent test of the fixes for restores found it. A swap was relabelled, and one of the two was withdrawn. The restored backup was older than the first sheet, or than the data set. A night with the uncorrected sheet left out both, and repeating the withdrawal dropped the other's file.

**Cause.** Only lanes that the restored table had under the withdrawn name were contested.

**Fix.** After a lost relabel, no sheet may give further reads to the person of a lost withdrawal, until a sheet or a relabel is on record.

**Test.** `restores::a_stale_sheet_is_refused_*`.
