# A file's last copy stayed in the trash

**Found by** an independent test of the promises about copies.

**How it showed.** A stand-in had gone to the trash. Both of the file's holders were then lost within ten seconds. Jobs failed, and the sound copy was left to expire.

**Cause.** A stand-in was proposed only if some adopted copy was left to make it from.

**Fix.** It is also proposed if a trash may have it, and is then taken from there like any blob.

**Test.** `a_stand_in_comes_back_from_the_trash_when_both_holders_are_lost_together` in `sim`.

**Cost.** None is known.
