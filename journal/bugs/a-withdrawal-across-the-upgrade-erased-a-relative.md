# A withdrawal across the upgrade erased a relative's pileups

**Found by** an independent test of the operator's tools.

**How it showed.** She was withdrawn from an archived file under version 6, and her outputs were removed after the upgrade.

**Cause.** Only an edit of version 7 kept the old member for a carve.

**Fix.** A cold start looks for the members that marked files had with no mark, or with one fewer.

**Test.** `an_upgrade_keeps_the_member_of_a_file_that_version_6_has_marked`.
