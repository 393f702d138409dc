# A readmitted person cannot withdraw again

**How it showed.** An independent test of withdrawals added and counted a shared file while she was withdrawn. After her readmission, her next withdrawal was refused with "has no sample", though the next night counted her.

**Cause.** The file had the samples that the newest output gave it, and that output had left her out.

**Fix.** An output from the time of her absence does not speak for a file whose header has her. The header's names are added, and the file counts as not yet read.

**Test.** `a_readmitted_person_is_withdrawn_from_a_file_that_was_counted_only_in_her_absence`.

**Cost.** None.
