# After the upgrade, an export erased a sample that the folder had readmitted

A review of the upgrade had version 8 withdraw and readmit a sample on both sides, withdraw it on both again, and readmit it only to the folder. The next export erased it there.

Version 8 did not tell one readmission from another, so the data set's first passed for the folder's second. A data set that has withdrawn somebody again now claims no readmission of them, and the export is refused until one side has been told.

`the_upgrade_claims_no_readmission_of_somebody_who_has_withdrawn_again` shows it.
