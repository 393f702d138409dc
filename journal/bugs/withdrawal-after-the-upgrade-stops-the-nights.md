# A withdrawal just after the upgrade stops the nights

**How it showed.** In an independent test of the upgrade, the last night ran under version 6, and `withdraw --outputs` came next. Every night was then refused until `--since none`, and none named her.

**Cause.** Version 6 remembered no delivered version. And a withdrawal's labels were kept only for jobs with the same sheet, which version 6 did not record.

**Fix.** A withdrawal first remembers the old delivered versions. Its labels also hold for every version that shares the member with the job that gave them.

**Test.** `a_withdrawal_is_told_though_it_has_removed_the_last_night_of_version_6`.

**Cost.** A withdrawal's request and its entry in the log name one job more.
