# Four of five schedulers waited for ever for the one that was gone

**How it showed.** An independent check restarted three or four of five schedulers, half a second apart, while the fifth was gone.
The first caught up, and the others then waited for the fifth, although it had never led. No leader was elected.

**Cause.** A starting scheduler can do without a peer only if the latest term has a known winner. The first one to catch up began a
new term at once, which too few could finish. It did so if it had led before, in earlier releases too, and if it doubted the log,
which came with the fix for the [lagging survivor](lagging-survivor-sweeps-confirmed-blobs.md).

**Fix.** A scheduler that has done without a peer begins a term only after a quorum has agreed to a pre-vote. A doubted term now ends
because all who know of the doubt refuse its leader's entries (`consensus/src/member.rs`).

**Test.** `of_five_three_start_again_while_one_is_gone` and `of_five_four_start_again_while_one_is_gone_and_their_leader_first`.

**Cost.** Such a restart takes one election timeout longer.
