# An export could not be imported after a sample was renamed and withdrawn

**Found by** an independent test of exports.

**How it showed.** An archived sample was relabelled and withdrawn between two exports. All exports succeeded. Every import then failed on an idle cluster with "other commands keep changing".

**Cause.** The folder did not know her new name, and kept her file for reads without a group that it might have. Its columns show that it has none, and so it told the cluster. That barred the file, and the import offered it again.

**Fix.** An import offers no file of which the cohort itself says that all is withdrawn.

**Test.** `an_export_can_be_imported_after_an_archived_sample_was_renamed_and_withdrawn`.
