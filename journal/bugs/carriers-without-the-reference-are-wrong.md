# Filtered carriers were wrong on a machine without the reference

**Found by** an independent test of questions.

**How it showed.** On a colleague's machine, `--de-novo` listed a father's deletion as new, with status 0 and a warning. `--max-ac 2` gave 336 lines in place of 126.

**Cause.** Only the reference tells which rows spell one indel, and [the check](../spellings-of-an-indel.md#carriers-of-an-indel-that-is-not-listed) went on without it. A cohort in a folder has its reference, but unpacked it only for a question that had failed.

**Fix.** The question is refused without `--allow-partial`, as `--alleles` is. A folder unpacks its reference and asks again after a failure or a warning.

**Cost.** A cluster's client needs the reference for filtered carriers that include an indel.

**Test.** `a_cohort_adds_up_spellings_by_its_own_reference_on_a_machine_that_lacks_it`.
