# A hung mount delays every later delivery

**Found by.** An independent test with a mount that never answers.

**How it showed.** After one fetch into that folder, each fetch to any other took over 30 s.

**Cause.** By reading: the stuck step keeps the worker's thread for exports, and the leader judges slow tries for each request alone.

**Fix.** None has been tried. The leader could remember the worker across requests, or the worker could give such a thread up.

**Test.** `known-issues/hung-mount-delays-later-deliveries` is expected to fail.
