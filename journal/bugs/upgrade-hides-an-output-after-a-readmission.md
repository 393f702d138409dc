# The upgrade hid an output from a withdrawal after a readmission

**How it showed.** An independent test of the upgrade found it. A night of version 7 had run while one of two swapped persons was withdrawn. The other's withdrawal did not list it.

**Cause.** The conversion took the readmitted person's lanes out of that job's record, and found them by the headers.

**Fix.** The upgrade notes that such an output [may have those lanes](../guesses-about-version-7.md).

**Test.** `a_withdrawal_lists_an_output_that_was_made_while_a_swapped_person_was_withdrawn`.
