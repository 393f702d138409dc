# An adoption left out a worker that was only draining

**How it showed.** An independent check drained a worker that had the last copy of an adopted file, so that it stayed `draining`. While it
was down for a reboot, `data adopt` and `run --adopt` succeeded without its files, with status 0 and no warning. The check also gave two
machines one worker name. The leader refused the second, and an adoption left out its files without a word.

**Cause.** An adoption took every worker for retired that was down and had been told to drain, although the documents exempt only one that is
drained. And the leader kept no note of a worker that it had refused.

**Fix.** `sluice nodes` and the adoptions now ask the same function whether any data would go with a worker. The leader remembers a
worker that it has refused for its name until that one is let in or has been silent for 15 s, and counts it as absent.

**Test.** `a_worker_that_is_down_is_not_retired_while_it_is_only_draining` in `sluice`, and
`an_adoption_misses_a_worker_that_is_refused_for_its_name` in `coordinator`.

**Cost.** To retire a worker that is gone for good, the operator must also drop the files that only it had, and its blobs must have been
copied again. A retired worker holds adoptions up again if the other copies of a file that it had are deleted while the catalog still lists
that file. The refusal names the worker and says what to do.

**Left.** A drained worker that was down was not named, even if new files were put on it. [It now is](adoption-does-not-name-a-retired-worker.md).
A rollback that has undone its `undrain` [is now noticed](restore-retires-a-worker-again.md), if a worker that heard of it comes back.
`sluice nodes` shows it as drained. A namesake that has yet to call the present leader is a worker that nobody has told it of.

An independent attempt to break this changed the leader and restored a backup, both with a worker that was only draining and with one that was retired. The first held adoptions up
each time, and the second did not until the other copies of its files were deleted. It also showed [the undone `undrain`](restore-retires-a-worker-again.md).
