# Third copies leave no room for a stand-in

**Found by** a review of the fix for nearly full disks.

**How it showed.** An adopted file lost a copy, and stayed at one while other blobs had three.

**Cause.** A stand-in without room is only put off. It may take half of what is free, and nothing gives way to it.

**Fix.** Third copies give way to it as to a second copy. Twice its size goes, so that it still leaves half of the room to jobs. No new third copy takes that room meanwhile.

**Test.** `third_copies_give_their_room_up_to_a_stand_in` in `sim`.

**Cost.** More blobs stay at two copies on full disks.
