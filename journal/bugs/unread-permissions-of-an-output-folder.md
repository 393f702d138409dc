# An error in reading a folder's permissions opened the output that replaced it

**How it showed.** It was found in the search for siblings of [a failed `stat` that was taken for an answer](s3-output-lacks-a-file-after-a-stat-error.md). If the look at a private
output folder failed with `EIO`, the output took its place with the permissions of a new folder.

**Cause.** Any error passed for "there is no folder", or for "it has no access list".

**Fix.** Only an error that says so means that there is no folder. `EIO`, `ESTALE` and `ETIMEDOUT` do not mean that there is no access list. The delivery fails instead.

**Test.** `an_error_in_reading_a_folders_permissions_publishes_nothing_in_its_place` in `end_to_end`.

**Attack.** In about 2,500 runs with injected errors, another independent tester lost no input and opened no private folder. The old programs did so 13 times in 1,431.

**Cost.** Such an error fails the delivery, which must be repeated.
