# An upload insisted on a dead route

**Found by** a review of the fix for uploads between racks that are cut off.

**How it showed.** Two racks were cut off from each other, and the client from one worker. The upload tried only that worker, and failed.

**Cause.** The target for a block from the client was chosen by the routes from the block's other holders. The upload asked again and again for another, and each answer that it rejected also kept its room booked.

**Fix.** One choice goes by the client's own routes, and books once.

**Test.** `an_upload_ends_though_racks_are_cut_and_the_client_misses_a_worker` in `sim`. The bookings have no test of their own.

**Cost.** None is known.
