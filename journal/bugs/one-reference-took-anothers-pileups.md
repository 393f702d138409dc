# A job with one reference took the pileups of another

**Found by** an independent test of archived reads.

**How it showed.** After one trial with an added contig, the unchanged night needed its archived files. One job with the old reference dropped the only counts on that contig.

**Cause.** Both references share a store, in which a file had one member.

**Fix.** A member that serves a reference which its successor may not serve stays as a spare. See [the last counts](../last-counts.md).

**Test.** `each_reference_keeps_its_counts_whichever_was_used_last`, `a_trial_with_a_longer_reference_changes_nobody`.
