# A repeated upload was confirmed by copies that were gone

**How it showed.** Both copies of an upload's block were deleted under their running workers. `data put` with the same token then exited with 0.

**Cause.** The repeat went by the leader's count of copies, and nothing had yet read those.

**Fix.** The repeat waits until the holders have read their copies, [as for a drain](drain-relies-on-rotten-blobs.md) (`coordinator/src/data/repeat.rs`). If some fail, it waits for the
repair. If all do, it is refused, and says how to upload the file again. The same goes for `data add`.

**Test.** `a_repeated_upload_is_not_confirmed_by_copies_that_were_lost_unseen`.

**Cost.** A repeat used to be answered at once, and now reads every copy once. The client has just read the same bytes to hash them. Each worker has at most one order of
about 256 MB under way for each user, so repeats cannot hold up a drain or each other's users.

**An independent attempt to break the fix** repeated an upload with a holder paused and with one killed, and it was confirmed after the repair. While a holder's read hung, the repeat waited,
and another upload went on. But [a resumed upload](resumed-upload-relies-on-lost-copies.md) had the same bug.

**Left.** Blocks are not read back within one command: not after their sync, and not when it asks again because its answer was lost. Their copies were checked and synced while it ran,
and a further read could be followed by damage just as well. Damage in that time is found by the scrub, as it is just after the confirmation.
