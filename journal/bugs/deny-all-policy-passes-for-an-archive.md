# A policy that denied everything passed for an archive

An independent test of the nights' verdicts found it.

After `sluice data confirm-archived`, an object was replaced, and the bucket's policy then denied the workers everything. Nights counted the old content.

The confirmation excused every 403 for a valid key, for good.

Two things now contradict it. A refusal that names `s3:GetObject` is an error, since the key could not read whatever lay there. And a night fails at once if S3 hides some objects and shows none,
unless that was so when the owner last confirmed. The leader has the objects looked at for that before it records her word (`data/archival.rs`).

Recording just the objects that were hidden would have been exact, but every later archiving would have stopped the nights. [What is left](../an-error-is-not-an-answer.md#what-no-program-can-tell) cannot be told.

The command now costs up to three requests for each object. An owner who later archives the last object has to repeat it once.

`a_policy_that_denies_all_hides_no_replaced_object_after_others_were_declared_archived` shows it.
