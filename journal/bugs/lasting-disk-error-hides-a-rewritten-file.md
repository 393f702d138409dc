# A lasting error of a disk hid a rewritten file

A review of [the earlier fix](passing-disk-error-hides-a-rewritten-file.md) found it.

A copy was rewritten, and its disk then gave errors for over 6 s. The night committed the old counts, and named nothing if another copy had answered.

Such a disk counted as dead if another copy or a stand-in served. But its worker was alive, and had only said that it could not tell.

The excuse is gone, with its clock. Any error of a live holder is retried, and fails the night after `--input-timeout`.

So one failed disk now stops the nights of a cohort that has two copies, until it is unmounted or its worker is stopped. The refusal says that.

`another_copy_excuses_no_disk_that_gives_errors` shows it.
