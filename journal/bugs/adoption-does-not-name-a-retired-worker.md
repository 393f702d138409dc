# An adoption did not name a retired worker

**How it showed.** A worker was drained and switched off, and a file was then put on its disk. `data adopt` succeeded without that file, and said nothing
of the worker. This was left over from [an earlier fix](adoption-skips-a-draining-worker.md).

**Cause.** One list said both whom an adoption waits for and whom it names. A retired worker was taken out of it, so that nothing would wait for it.

**Fix.** Every adoption of a whole folder, lazy or not, now records the retired workers that did not answer. The command, `sluice data ls` and every job on the
data set name them, as they do with `--allow-absent`. They are entries of `absent.down` that end in ` (drained)`, so no format changes. A repeat with the same
token is still confirmed, since those entries do not show that the first request had `--allow-absent`.

**Test.** `a_retired_worker_is_not_waited_for_but_is_named`. `a_worker_that_is_down_is_not_retired_while_it_is_only_draining` asserted that a retired worker
is not named, and now asserts that it is.

**Attack.** An independent tester tried eager, lazy and added adoptions, repeats with their tokens, and a restart of all schedulers. Each named the worker.

**Cost.** Sluice never forgets a worker, so once one is retired, every adoption of a whole folder has this warning. An adoption of named files has none.

**Left.** The file is still not in the data set, though no longer unnoticed. The leader sees the same as when that machine is gone for good, so it could refuse
only by never retiring a worker. Every lost machine would then stop all adoptions of whole folders for ever.
`known-issues/adoption-leaves-out-a-drained-worker-that-is-down` shows this, and is expected to fail.
