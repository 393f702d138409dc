# An export called a sample erased whom an old version still had

**Found by** an independent test of the operator's tools.

**How it showed.** Her file was replaced by one with a corrected name, and she withdrew. The cluster listed its old output as `may hold`. The export said that she was erased, and its first version gave her counts.

**Cause.** The replaced file is only tied to her, which is enough to report and never to erase. An export reported nothing.

**Fix.** The export names the versions with such a file, and the sweep that erases them. Until then it does not say that she is erased, and the data set goes on naming the export.

**Cost.** An export that erases reads the whole register once more. If the old file was somebody else's, only that sweep ends the warning too.

**Test.** `an_export_names_the_versions_that_may_hold_a_withdrawn_sample_until_they_are_swept`.
