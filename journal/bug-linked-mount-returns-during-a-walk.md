# An adoption missed a linked disk that was mounted during its walk

**How it showed.** A link in an adopted folder led to a bare mount point, and the disk came back just after the worker had read that. The adoption left out the disk's files, with status 0.

**Cause.** Where a link leads is known only after the walk, and [was judged only then](bug-older-copy-under-a-mount.md), when the disk was there.

**Fix.** The worker compares the table of mounts before and after the walk, and walks again if it has changed above or below a place that a link led to. It does not refuse at once, because
the walk itself may have set off an automount. After three repeats it reports the folder as not mounted.

**Test.** `a_linked_mount_that_returns_during_a_listing_is_listed`.

**Cost.** The table is read twice more for each listing.

**Left.** Only the table's two ends are compared, as for a folder that is named. A disk that both goes and returns within one walk would not show. That was not reproduced.
