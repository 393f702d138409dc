# A cancelled job's part stays in the trash

**Found by** `checker.nights`, once in over 100 runs with and without `--mornings`.

**How it showed.** After all outputs were removed, one worker's trash had a blob with the samples' names. It was written 8 ms before a job was cancelled, and moved 40 ms after that.

**Cause.** The leader forgot the job's parts when it ended, and then heard of this one as a blob without an owner. That was first inferred from those times.
A new rule of the simulator then showed that it needs no cancellation: any part or copy that is reported after its job has ended went to the trash.

**Fix.** The leader remembers the last 200,000 parts that it has ordered, until the catalog takes them, and deletes one that turns up without an owner. The order names the part's hash.
If no hash was reported, only the reducer is told to delete it, since a clone of the leader may have given the id to another worker.
The first version missed the hash of a part that a worker lists when it joins again, which seed 893 of `recomputation` and seed 3847 of `first-night` showed. Every part that a job keeps is now remembered, also an earlier leader's.

**Test.** `check_scratch` in the simulator judges every order of every seed. Before the fix, with 300 seeds each, 27 of the 30 random tests failed, and that rule's message came 334 times.
