# A write to S3 of over 120 s started over and over

**How it showed.** It was found by reading. With `--storage-behind-switch` and a store that takes 130 s for a chunk, the worker never finished the chunk.

**Cause.** There were two. The worker told the leader only that it was waiting for storage, and the leader ends a transfer that shows no progress for 120 s, as for a
dead disk. The chunk was then sent from its start under a new loan. And the HTTP library counts its wait of two minutes for an answer from the start of the request, so it
gave up on a chunk that was still being sent, with or without a switch.

**Fix.** While a request to S3 runs, the worker reports progress, since the request times out by itself if it hangs. A write to a file system still loses its slot after 120 s. A long
write that has timed out is sent again with no limit but that of the whole request.

**Test.** `a_write_of_over_two_minutes_behind_the_switch_is_finished`.

**Cost.** A store that never answers can hold a slot for twelve minutes, and the write then fails. The first two minutes of such a slow chunk are wasted.

**Left.** A chunk that takes over ten minutes fails with an error, unless `AWS_TIMEOUT` is raised.

An independent review found no fault in the fix. It found that workers which a test restarted had lost their keys for S3; they now keep them, and no test can ask a cloud's metadata service.
