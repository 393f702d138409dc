# A withdrawal deletes another person's file

**How it showed.** An independent test of withdrawals found it. A sample sheet corrected a swap of two tubes. After one withdrawal with `--outputs`, or after a trial job without the sheet,
withdrawing one of the two deleted the other's upload, with status 0. The sheet was also overlooked if an operator had run the nights, or with `--count-mates-once`.

**Cause.** The names came from whichever readable output was the newest, and from the headers if there was none. Nothing recorded that a job had had a sheet. A repeated withdrawal made no check at all.

**Fix.** A job's record keeps a hash of its sheet. Only an output with the latest sheet says whose a file is, and the other outputs can dispute it. A file that is unknown or disputed is never touched,
and stops a new withdrawal if it may be hers. See [the design](../whose-a-file-is.md).

**Test.** The first five tests of `end_to_end/whose_files.rs`.

**Cost.** With a sheet, a withdrawal needs a night since the last one with `--outputs`, and since her newest file was added. It lists the data set's files once for each distinct sheet among the kept outputs.
