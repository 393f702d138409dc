# The trash was emptied before the kept pileups

**Found by** an independent test of failing disks.

**How it showed.** A disk ran short of room by less than its kept pileups took. An expired output left the trash, and a restore could not bring it back.

**Cause.** The trash gave way first, although pileups can be made again. It was even emptied for a write that could not have fitted anyway.

**Fix.** The pileups of a disk go first, and the trash only if that makes enough room.

**Test.** `what_can_be_made_again_goes_before_the_trash`, in the suite `full_disk`.

**Cost.** While a short disk has any pileups, those on the worker's other disks are dropped with them.
