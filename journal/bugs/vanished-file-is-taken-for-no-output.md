# A temporary file that had gone was taken for no output

**How it showed.** An independent test of deliveries cleaned temporary files up under a slow download. `fetch` printed nothing, and `data get` published a data set without one file, both with status 0.

**Cause.** An empty selection had no file, so a missing file meant an empty one. A delivery published whatever lay in its folder.

**Fix.** Every selection has a file, and each download is checked against its hash once all are there. Whoever fills a staging folder returns a manifest, and exactly those files are published, after they have been read back.

**Test.** `a_file_that_goes_during_a_download_is_not_taken_for_no_output` and `exactly_the_files_that_were_written_are_published_or_none`.

**Cost.** What the client writes itself is hashed, and read once more. The time was not measured.
