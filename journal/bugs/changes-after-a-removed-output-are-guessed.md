# After an output was removed, the changes had extra lines or asked for `--since`

The independent check of the nights found these, and its judge had learnt to excuse them. The next changes withdrew a name that was never a sample, or called unchanged samples changed.
After a switch of pooling, a first sheet or a lost relabel, or after a removed ordinary output, the night was refused.

The catalog worked the old columns out from the table of persons. It now [records them](../a-commit-records-what-it-counted.md), and both judges have lost the excuse.

In `adding_up.rs`, `the_changes_are_the_same_whether_or_not_the_earlier_outputs_are_kept` and `no_night_asks_a_user_who_has_pooled_changes_too_and_removes_every_output` show it, as do the tests that had asserted those lines and refusals.
