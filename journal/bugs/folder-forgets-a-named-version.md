# A folder forgot the version that a user had named, if that delivery failed

A review of the deliveries for each user found it. Somebody under a new user name gave `--since`, as the warning advises, and her delivery failed after the commit.
Her next changes counted from nothing, and did not name a sample that had left since her version.

The commit now records the named version among those that she may have, until a delivery is confirmed.
`the_version_that_a_new_user_has_named_counts_though_her_delivery_is_killed` in `folders/faults.rs` shows it.
