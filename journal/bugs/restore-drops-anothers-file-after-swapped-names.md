# A restore drops another's file after two have swapped names

**How it showed.** In an independent check of nights, two people's files were replaced after a backup, each under the other's name, and one was withdrawn. The restore dropped the other's old file.

**Cause.** With a sheet, any former file that had her file's name was taken for hers.

**Fix.** It must also declare her, or the same sample as a file of hers.

**Test.** `a_restore_keeps_anothers_file_whose_name_her_newer_one_has_taken`.

**Cost.** A restore brings back a file of hers that was replaced by one with another header, if the old header lacks her name. Her line in the sheet keeps it from being counted.
