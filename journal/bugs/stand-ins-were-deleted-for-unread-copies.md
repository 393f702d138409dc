# Stand-ins were deleted on the strength of copies that nobody had read

**Found by** an independent test of the promises about copies.

**How it showed.** A holder came back empty, or restarted with a rotten copy. Copies of stand-ins were unlinked, and one more loss took the files.

**Cause.** A worker's copies counted for this once it had answered about any of them, by their times alone.

**Fix.** A stand-in goes only when enough of the file's own copies have been read since it ceased to be short, and then to the trash. Surplus copies follow the rule of all blobs.

**Test.** `a_stand_in_goes_to_the_trash_once_its_file_is_whole_and_for_good_with_its_file` in `sim`.

**Cost.** When a holder returns, every copy of each file that has a stand-in is read once.
