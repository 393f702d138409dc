# An unreleased build's store was half understood

**How it showed.** A cohort folder from 33f73e0a took new files and made versions, while `cohort ls` and `cohort verify` could not read it. A cluster's store from that build seemed sound.

**Cause.** The format keeps its number until it is released, and two stored forms had changed under it: the rows of a folder's register, and the ledger's packed sketches and anchors.
Only the rows that a command needs are decoded. An old record of the ledger was taken for one of version 7, so its sketch and anchors were dropped, and some copies of its file would have passed.
A packed sample that could not be unpacked also stood for no reads.

**Fix.** A manifest now names its `draft` of the format, and any other is refused before anything is read. The ledger refuses such records. Its index's first section has a new name, so that the first night reads an old blob's records and fails at once.
The error says what to do. What version 7 stored is read as before.

**Tests.** `a_manifest_from_before_the_release_of_its_format_is_refused`, `a_sample_that_cannot_be_unpacked_is_not_taken_for_an_empty_one`, and the third and fourth forms in `a_version_that_was_stored_in_the_first_form_is_still_read`.

**Cost.** The files of an unreleased build's folder or data set must be counted in a new one. `--reuse none` does not help, and the old store can erase nobody until its data set is removed.
A scheduler of such a build may also refuse its log, and then only says that it is garbled.
