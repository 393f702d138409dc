# Lowering the stores' copies took one from an output that had asked for three

**How it showed.** An independent reader of the code suspected it. After `admin store-copies 2`, a version whose job had `--copies 3` had two copies, and was listed as complete.

**Cause.** A version shares its blobs with its store, and those have the cluster's number.

**Fix.** The setting is not lowered while such an output is kept or such a job is unfinished, and the refusal names the first. If it has been lowered already, the output is listed as short of a copy. Keeping three copies unasked was rejected: nights would go on waiting for a third machine, whatever the operator had set.

**Test.** `the_stores_copies_are_not_lowered_under_an_output_that_asked_for_three`.
