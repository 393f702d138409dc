# A withdrawal after a relative's readmission destroyed a third person's counts

**Found by** a review of the fix.

**How it showed.** An archived shared file was counted with two references. One of its samples was withdrawn and readmitted, and another was withdrawn. When the first was withdrawn again, nights with the earlier reference needed the file.

**Cause.** A spare could be carved only for its file's present marks. One that lacked a readmitted person had no such copy, and was dropped.

**Fix.** It is carved for its own marks and the new ones together, as a current member's original is, and then rests. A confirmed loss also finds such a member now, which it had looked for under the wrong key.

**Test.** `a_withdrawal_after_a_relatives_readmission_leaves_the_others_counts_for_each_reference`.
