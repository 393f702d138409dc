# No `changes.tsv` says that a sample has left

**How it showed.** Independent tests of nights found five ways. The last night's output went with `withdraw --outputs`. The next night had other filters. A night was delivered after a later one had been counted.
A copy with `data get` counted as the delivery of changes. A delivery was published, and a restart kept it from being recorded. The judge of `checker.nights` allowed all of them.

**Cause.** The earlier job was the last with the same options of which anything whole had been fetched, and whose samples happened to be known. Without one the night started from nothing.
That is safe for additions only.

**Fix.** Changes count from the last delivered changes, and that job's record keeps what is needed without its output. A delivery is recorded before it begins, too. A night that cannot tell
what its user has is refused. See [the design](../changes-that-add-up.md). `delivered` in a command's JSON is now what the cluster has recorded.

**Test.** `end_to_end/adding_up.rs`, and `whoever_applies_her_changes_in_order_has_the_cohort` in the judge, with its forgeries.

**Cost.** One more entry in the log for each delivery of changes. The first night with new options needs `--since`.
