# The copies on a worker's only disk counted after it had died

**Found by** an independent test of failing disks.

**How it showed.** The only disks of an upload's three holders died 40 s apart. `data ls` showed three copies throughout, nothing was repaired, and the upload was lost.

**Cause.** A disk was probed only if its worker had another. Otherwise a loss was found only by a read, and the scrub rests for an hour.

**Fix.** Every disk is probed. The last one stays in use when it fails, but it counts as failed, and its blobs count again only once they have been read. A probe can be answered from the page cache, so each second a spot check also reads one byte of one blob past the cache, and goes on for as long as reads fail.

**Test.** `unread_losses::a_workers_only_disk_counts_for_nothing_while_it_is_gone`.

**Cost.** One small read and one temporary file a second on each disk.
