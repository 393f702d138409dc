# An operator could not withdraw from a folder that the owner had lost

**Found by** an independent test of the operator's tools.

**How it showed.** The withdrawal was refused, since the folder "is not shared with" the owner.

**Cause.** The search for reads without a group checked the owner's right to the folder, whoever asked.

**Fix.** An operator needs no share.

**Test.** `an_operator_withdraws_from_a_folder_that_the_owner_has_lost`.
