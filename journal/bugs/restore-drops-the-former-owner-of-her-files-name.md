# A restore drops the former owner of her file's name

**How it showed.** In an independent review of withdrawals, two people's files were replaced under each other's names after a backup, and one was withdrawn. A restore dropped the other's only file, and listed hers.

**Cause.** With a sheet, whatever had once had her file's name was taken for hers. Her own file was known only under its last name.

**Fix.** A former file is not hers if the data set still has its content. The former names of her dropped files are remembered too.

**Test.** `a_restore_drops_her_file_and_not_the_one_that_had_its_name`.

**Cost.** The withdrawal of somebody who has former files passes once over the data set's list.
