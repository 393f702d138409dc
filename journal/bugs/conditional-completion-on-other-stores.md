# Conditional completions failed on stores other than the one in the tests

**How it showed.** An independent review compared [the conditional completions](overwrite-misses-a-late-write.md) with what other stores are documented to do, and had a gateway do the same.
Where a deletion spoils the open uploads of its name, as on Amazon's S3, every `--overwrite` failed, and then removed both outputs. Where a completion's answer has an empty ETag, as in some
releases of Ceph, the next `--overwrite` was refused. Where ETags do not follow from the chunks, a lost answer for `_SUCCESS` made the client remove an output that was whole.

**Cause.** The upload of `_SUCCESS` was begun before the old `_SUCCESS` was deleted, and Amazon answers a conditional completion with 409 then. The voucher was made from the empty ETag. And the client knew its own
`_SUCCESS` only by the ETag that it had foreseen.

**Fix.** That upload is begun after the deletion. It is still recorded before the claim is checked, so a successor still aborts it. An ETag that is missing is asked for. After a failed completion the client reads
`_SUCCESS`, whose first line is random, and succeeds if the text is its own.

**Test.** `overwrite_works_on_a_store_where_a_deletion_spoils_the_uploads_of_that_name`, `overwrite_works_on_a_store_that_completes_an_upload_without_telling_its_etag` and
`overwrite_works_on_a_store_with_opaque_etags_that_loses_its_answer_for_success`. None of those stores was at hand, so these test their documented answers only.

**Cost.** The time without a `_SUCCESS` is three requests longer. On Amazon's S3, a delivery fails if someone deletes an object whose upload it has begun, and must be repeated.

**Left.** Where ETags do not follow from the chunks, which may be so with SSE-KMS, a part that appears just as its client is killed or loses the answer has no voucher. `--overwrite` then refuses, and names the object.
Its length and metadata would also fit an edited object, and a repeat of the completion without its condition could replace one, so we keep the refusal.
`a_delivery_can_be_repeated_on_a_store_with_opaque_etags_that_loses_its_answer_for_a_part` is expected to fail.

A delivery whose old object is deleted during the upload still fails, and clears the prefix as any failed publication does. It says so, and a repeat succeeds. The store has spoiled the upload by then, so a fix
would have to send the whole file again, or complete it without a condition, which could replace a user's write. We built neither. `a_delivery_outlasts_the_deletion_of_an_old_object_during_its_upload` is expected to fail.
