# A sample sheet from before the upgrade is forgotten, and another person's upload is deleted

**How it showed.** In an independent test of upgrades, version 6 had counted a data set with a sheet that swaps two files. A later job had no sheet, and the old output was removed. A withdrawal then went by the headers.

**Cause.** Version 6 did not record whether a job had a sheet. Such a job was passed over as soon as any later one had counted the data set.

**Fix.** Each such job may have had a sheet, until an output with the same options shows how it named the files. Otherwise the withdrawal is refused, unless a later sheet overrules it.
`--names-of` settles it, and so does a withdrawal that has heard all of them and found no file renamed. The data set records that, so nobody is asked twice.

**Test.** `a_job_from_before_the_upgrade_may_have_had_a_sheet_until_that_is_settled`.

**Cost.** An upgraded data set that never had a sheet may need `--names-of` once.
