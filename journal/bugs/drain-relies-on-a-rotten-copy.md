# A drain relied on an adopted copy that had rotted

**How it showed.** An independent check read the fix for [the last adopted copy](drained-with-last-adopted-copy.md). The worker with
the only good copy of a file was called drained if the other copy had rotted, and no job had read it since.

**Cause.** A worker vouched for its copy by its length and times, and rot moves neither.

**Fix.** The leader names the drain that relies on a copy. The worker then reads and hashes all of it, and only that answer lets the
drain end. The copy counts while it is being read. It is [the same](drain-relies-on-rotten-blobs.md) for a worker that is already switched off.

**Test.** `a_copy_on_which_a_drain_relies_is_read_and_so_its_rot_is_found`.

**Cost.** A drain lasts until the other holders have read their copies of that worker's adopted files, one file at a time on each.
Another drain or a new leader has them read again.
