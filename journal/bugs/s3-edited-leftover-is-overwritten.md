# Without `_SUCCESS`, an edited object passed for Sluice's own

**How it showed.** An object was edited with its metadata kept, under a prefix that had no `_SUCCESS`. The next `--overwrite` replaced it with status 0. An edited `_SUCCESS` was replaced too.

**Cause.** Only `_SUCCESS` vouched for the objects' ETags, and without it the metadata was enough. The ETag that it listed also came from a later request, and so could be that of a stranger's write.

**Fix.** No object is replaced without a voucher for its ETag. An upload's ETag follows from those of its chunks, so the client writes the vouchers of the new objects to its scratch folder before
any object changes, with all that it has found there and in the old `_SUCCESS`. A kill at any point thus leaves each object with a voucher. If the store gives another ETag, that is recorded from the completion's answer.

A user or a workflow manager may remove `_SUCCESS` and then run again, which should not be refused. Metadata is fixed before the content is known, so each object gets its voucher as a tag,
if the store and the user's rights allow that. A store is first asked for the tags of a scratch object, because one that knows no tags could take the request for a write.
`_SUCCESS` must hold nothing but hashes.

**Test.** `without_a_success_only_objects_that_sluice_has_written_are_replaced` and `what_killed_deliveries_leave_is_replaced_unless_it_is_edited`.
`overwrite_works_on_a_store_that_lists_etags_without_quotes_and_offers_less` covers a store without tags, and is the test that the earlier fix for quotes round ETags lacked.

**Cost.** A request to tag each object, in place of one to look at it, and a few for each delivery. Amazon charges a little for tags, and copying a tagged object can need the right to read them. Without tags, an output whose `_SUCCESS` was removed must be removed by hand.
So must an object that appeared just as its client was killed or lost the answer, on a store whose ETags do not follow from the chunks.

An output whose `_SUCCESS` is from before there were vouchers must be removed by hand too, as a folder of that build must.

**Left.** The refusal on a store with other ETags is [a known issue](conditional-completion-on-other-stores.md).

An independent attempt to break this killed a client after each of its writes, with and without the rights to tag and to list uploads, and the next `--overwrite` always succeeded.
It found that a store which leaves the ETag out of a completion's answer made the vouchers wrong, which is fixed.
