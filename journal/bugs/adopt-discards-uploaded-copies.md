# An adoption discarded the copies of an uploaded file

**How it showed.** `data add --adopt FOLDER` found a file that had been uploaded before. It became an adopted file with one
copy, both replicated copies were deleted, and the loss of one machine lost it.

**Cause.** An edit let any file take the place of one with equal content.

**Fix.** When the edit is applied, adopted files that equal an uploaded one are left out of it (`sparing_uploads` in
`meta/edits.rs`), also with `--replace` or `--remove`. It is decided there so that an upload that overtakes the adoption is
spared too. With `--trust-copies` equality is unknown, so a file of equal length is refused. Edits in old logs replay as
they did.

An independent check found that this also spared an uploaded file whose blocks were lost, so that the adoption succeeded and the file stayed
unreadable. That adoption is now refused, and says what to do.

**Test.** `an_adoption_leaves_an_equal_uploaded_file_as_it_is`, `an_adoption_does_not_claim_to_bring_back_an_uploaded_file_that_is_lost`.

**Attacked.** An independent check added twelve files both by an upload and by an adoption with `--replace`: twice with
the adoption first, and ten times at once, two of those while the leader was killed. All commands succeeded. It then
deleted the adopted folder and lost that worker, and every file was read back.

**Cost.** To give up the replicas of a file on purpose takes two edits.
