# One user's delivery from a folder took changes from another

An independent test of shared folders found it. The manifest had one record of deliveries. After a colleague's `update -o`, the nightly reader never heard of an addition and a withdrawal.
Her own `--since` an older version could hide a sample that had come and gone.

The manifest now has a record for each user, and a version that such changes pass over stays in it. The first user carries on from [the record of an older folder](colleague-takes-an-upgraded-folders-deliveries.md).
`folder_readers.rs` shows both.
