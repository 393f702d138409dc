# A copy that could not be read was counted for ever

**How it showed.** Opening a copy failed with EUCLEAN. It was never repaired, and one lost machine made the data
unreadable.

**Cause.** A short list of errors meant a loss, and all others only quarantined the worker.

**Fix.** The list is now the other way round: every error counts against the copy, unless the process lacks memory or
file handles. That is safe, because the copy is kept and read again. A loss also ends the scrub's pause. A worker whose
disk leaves a step of the scrub unanswered for 150 s ends its session until the disk answers, so its blobs are copied
anew.

**Test.** `a_copy_that_cannot_be_opened_is_not_listed_whatever_the_error`. No test hangs a disk under the scrub.

**Attacked.** An independent check replaced a copy with a folder, a loop of links and a link to `/dev/null`. Each
stopped counting when it was read, and was made anew. A FIFO, whose opening hangs, [was still
counted](hung-read-counts-as-a-copy.md), which is now fixed.

**Cost.** A passing fault may cause a repair that was not needed.
