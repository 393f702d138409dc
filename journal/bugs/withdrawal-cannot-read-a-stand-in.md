# A withdrawal failed when only stand-ins were left

**Found by** an independent test of the operator's tools.

**How it showed.** `data withdraw` waited and then failed, though jobs could still read her file.

**Cause.** It has the file read for reads of other people, and asked only the holders of the adopted copies.

**Fix.** It asks the holders of the stand-in too.

**Test.** `a_person_is_withdrawn_of_whose_file_only_stand_ins_are_left`.

**Cost.** None.
