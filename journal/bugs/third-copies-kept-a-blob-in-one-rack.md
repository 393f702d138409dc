# Third copies kept a blob in one rack

**Found by** an independent test of repair on full disks.

**How it showed.** A blob lost its only copy in one rack, whose other disks were full of third copies. It stayed in the other rack, and was lost with that.

**Cause.** Room was made only for a blob that lay on too few machines.

**Fix.** It is made for any that could not be confirmed as it is, and first where the copy would count.

**Test.** `third_copies_give_their_room_up_to_one_in_a_second_rack` in `sim`.

**Cost.** More blobs stay at two copies on full disks.
