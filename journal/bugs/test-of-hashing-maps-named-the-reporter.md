# A test of hashing maps depended on which thread reports

CI found it. `the_maps_of_an_unproved_copy_hash_it_in_any_order` demanded a report without the file's id, which is how a map reports a hash.

Since [ranges are hashed beside the maps](../sharing-unproved-copies.md), another thread goes over each finished split for what its mapper skipped. On a busy host that thread ran late, found the copy whole, and reported first, with the id.
Both reports are right, and the leader takes either. The test now compares all but the id.
