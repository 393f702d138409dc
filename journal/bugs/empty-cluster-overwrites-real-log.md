# An empty cluster overwrote the real logs

**How it showed.** All schedulers once started without their disks, and founded an empty cluster. As each got its disk
back, it overwrote the real log with the empty one.

**Cause.** Logs were compared by terms and indexes alone, which mean nothing between clusters.

**Fix.** The state has a history: the cluster's identity, and a random mark for each restore and each cold start. A
starting scheduler finds its own by replaying its log, in which every chunk but the last is known to be committed. It
chooses a history before it compares logs (`consensus/src/history.rs`). A peer of another cluster counts as absent, and
running members refuse Raft's calls from one. A log is copied to a file before it is replaced.

**Test.** `a_cluster_that_was_founded_by_mistake_overwrites_no_real_log` in `consensus`.

**Attacked.** An independent check had five schedulers found an empty cluster, and gave it three more elections and some
changes. Two real disks then came back, and 8 s later a third. Three real beside two empty ones served nobody. Once all
five were back, the data set was read.

**Cost.** A start replays the log twice. With three schedulers, one foreign disk keeps the others from restarting until
an operator moves it away.
