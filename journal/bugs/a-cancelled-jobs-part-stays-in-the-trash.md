# A cancelled job's part stays in the trash

**Found by** `checker.nights`, once in over 100 runs with and without `--mornings`.

**How it showed.** After all outputs were removed, one worker's trash had a blob with the samples' names. It was written 8 ms before a job was cancelled, and moved 40 ms after that.

**Cause.** This is inferred from those times. The leader forgot the job's parts, and then heard of this one as a blob without an owner.

**Fix.** None yet. The leader could remember the ids of the parts that it has ordered.

**Test.** None, besides that check.
