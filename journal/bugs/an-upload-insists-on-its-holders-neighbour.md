# An upload insists on its holder's neighbour

**Found by** a review of the fix for dead routes.

**How it showed.** Two racks are cut off from each other, and the client from one worker. `data put` tries only that worker, and fails.

**Cause.** A target that the first holder can reach ranks first, also when the client is the sender.

**Fix.** None yet. The choice for a client's send should go by its dead routes instead.

**Test.** `an_upload_ends_though_racks_are_cut_and_the_client_misses_a_worker`, which is expected to fail.
