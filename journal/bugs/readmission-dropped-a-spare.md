# A readmission destroyed a relative's counts for the other reference

**Found by** an independent test of how a store keeps a file's last counts.

**How it showed.** A shared file was counted with two references and archived. One of its samples was withdrawn, readmitted and withdrawn again. Nights with the earlier reference then needed the file.

**Cause.** A spare that lacks a readmitted person serves no job, and was dropped at once.

**Fix.** It rests, as a current member's original does, and serves again when she is withdrawn again.

**Test.** `a_readmission_that_is_taken_back_leaves_the_others_counts_for_each_reference`.
