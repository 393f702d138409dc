# A withdrawn sample stayed in old object versions on S3

An independent test of cohorts on S3 found two ways, both with status 0.

- The upload of her second lane was slow, and arrived after the sweep. The `add` found its ticket closed, and deleted the pack only by a delete marker. A writer now deletes the old versions of its own garbage too.
- The store answered the listing of versions with status 200 and an error. Any XML without entries was an empty last page. A page must now say whether it is truncated, and a truncated one must lead on.

`a_pack_that_arrives_after_an_erasure_leaves_no_old_version` and `a_sweep_fails_if_its_listing_of_old_versions_is_an_error_with_status_200` show them.

An `add` that is killed just after such a late upload leaves its pack to the next sweep.
