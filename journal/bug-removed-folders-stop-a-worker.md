# A worker whose folders were removed while it ran never recovered

**How it showed.** With `cache` removed from the workers' folders, as one might do to make room, no `variants` job ended until they were restarted.
With `blobs` removed, the worker never stored a blob again. Repair could not use it, so a drain of one of the two others never ended. It went on
counting the blobs that were gone, until a read or the scrub met each.

**Cause.** Both folders were made only at the start.

**Fix.** The cache is opened again before each new file. The store makes its folder again when a new blob finds it missing, with the marks of its format and
its cluster if those have gone too, and at once reports all that was in it as lost.

**Test.** `it_is_sent_again_after_the_workers_caches_have_been_removed` and
`a_worker_whose_folder_is_emptied_while_it_runs_takes_copies_again_and_can_restart`.

**Cost.** None.

**Left.** Until the worker is next given a blob, the loss is found only by reads and the scrub, like any other damage.
