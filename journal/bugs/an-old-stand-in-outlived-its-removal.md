# A stand-in of version 6 outlived its removal

**Found by** an independent test of the changes to stand-ins.

**How it showed.** A file was removed while its stand-in's worker was down. After the upgrade that copy was set aside and not deleted.

**Cause.** Replaying a log of version 6 did not note the stand-ins that it dropped.

**Fix.** It does. One whose removal version 6 has already folded into a snapshot is still set aside until a purge, since nothing tells it from one that a restore has forgotten.

**Test.** `a_log_of_version_6_tells_which_stand_ins_were_dropped`.

**Cost.** None.
