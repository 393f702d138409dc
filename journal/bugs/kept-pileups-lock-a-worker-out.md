# Kept pileups locked a worker out

**How it showed.** With the runs of two million small files, a worker's greeting exceeded a frame, and it could never join again.

**Cause.** Only the bytes of kept runs were bounded, and each file's keys are in the inventory.

**Fix.** A worker keeps at most 100,000 runs, the most recently used, which bounds those keys to 3.4 MB however many audiences
there are. Any surplus that it finds at its start is deleted in the background.

**Test.** `neither_the_inventory_nor_an_offer_grows_with_the_kept_runs`.

**Cost.** Further runs are mapped again. A worker with 150 GB of input has a few thousand.
