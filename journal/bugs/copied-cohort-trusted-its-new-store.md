# A cohort that was copied to S3 trusted that store unchecked

An independent test of cohorts on S3 found two ways. On a server that ignores `If-None-Match`, two overlapping `add`s were both confirmed, and one was lost. On one whose listings lag or have no order, `fetch` answered from an old manifest, with a withdrawn sample.

Only the first `init` tried the store, and the latest manifest was the highest of the first 16 listed names. Now every commit first repeats the creation of the manifest that it has read, and a listing only says where to begin [following the log](../a-log-that-proves-itself.md).

`a_cohort_that_is_copied_to_a_store_without_conditions_can_only_be_read` and `a_listing_that_lags_serves_no_withdrawn_sample` show them.
