# `data add` stood still while workers drained

**Found by.** A benchmark of drains during a night.

**How it showed.** The adoption did nothing for 30 s.

**Cause.** A file that is mapped ahead of its night has three possible readers. If all of them drained, the step waited for them until it was taken for stuck.

**Fix.** The step ends as soon as nothing runs and no file that is left has a reader that may map, for whatever reason. The files are then hashed by any worker that has found them.

**Test.** `an_adoption_does_not_wait_for_readers_that_drain` in `sim`.

**Cost.** As before, those files are read twice.
