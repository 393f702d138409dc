# Kinship denied true parents at a low depth, and confirmed a sister as the mother

**Found by** an independent test of the questions.

**How it showed.** At 7×, true parents were `siblings` and `contradicted`. With few markers, a sister who was given as the mother got `agrees`.

**Cause.** A child was allowed a fixed share of opposite homozygotes, which thin reads alone exceed. With few markers, any relation of the first degree agreed with any other.

**Fix.** Each sample's rate of dropped heterozygotes follows from its depths. A parent agrees only if siblings are ruled out, and is contradicted only if a parent is. See [the decision](../verdicts-need-evidence.md).

**Test.** `thin_reads_deny_no_true_parent_and_still_deny_a_stranger` and `few_markers_confirm_no_sister_as_the_mother`, in `end_to_end/analysts/`.
