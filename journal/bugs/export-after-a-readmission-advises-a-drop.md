# An export after a readmission advised dropping a shared file

An independent test of exports and imports saw exports fail with "cannot be divided". A sample of a shared file had been readmitted on both sides, and no night had counted the file again.

The folder cannot make a version without her reads, and gave its own advice, which loses the file's other samples. The export is now refused before it writes, and asks for that night.

`an_export_after_a_readmission_asks_for_the_night_that_counts_her_again` shows it.
