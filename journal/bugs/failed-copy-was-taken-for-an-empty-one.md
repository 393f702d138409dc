# A failed copy of a relative's pileups was taken for an empty one

**Found by** an independent test of the upgrade.

**How it showed.** After the upgrade, a withdrawal from a shared, archived file erased the other samples' counts too, on a cluster and in an export.

**Cause.** A note of version 7 has only a hash of its names, which was tried against the present sheet. When no guess matched, the carve wrote a member without records, and the original was erased.

**Fix.** A carve refuses to lose a record that is not withheld. The note is understood from the member's own record of which lane gave reads to which sample.

**Test.** `a_second_withdrawal_keeps_the_third_samples_counts`, `a_withdrawal_from_an_export_keeps_the_others_counts`.
