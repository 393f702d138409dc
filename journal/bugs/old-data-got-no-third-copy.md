# Data from before version 6 never got a third copy

**Found by** an independent review of the known limits.

**How it showed.** It stayed at two copies, so unread rot and one lost machine could destroy it.

**Cause.** Two was then the default, and the migration took it for a choice.

**Fix.** A data set that is read from a log, snapshot or backup of those versions is marked, and its two copies mean the default. A snapshot of version 6 has no such mark, and what it holds stays as it is.

**Test.** `two_copies_from_before_version_6_mean_the_default`.

**Cost.** Half as much disk again for that data.
