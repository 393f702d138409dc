# The first withdrawal after the upgrade emptied the old trash

**How it showed.** A review of the known limits found it. Anybody's withdrawal unlinked all outputs that had expired under version 7, so no backup could bring them back.

**Cause.** Nothing records whose reads those have, and the conversion took that for a reason to erase them.

**Fix.** They serve out their seven days. Until then a withdrawal says that they may hold its persons, and names `sluice admin purge`.

**Test.** `a_withdrawal_leaves_an_expired_output_of_version_7_in_the_trash`.
