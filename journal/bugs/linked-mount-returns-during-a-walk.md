# An adoption missed a linked disk that was mounted during its walk

**How it showed.** A link in an adopted folder led to a bare mount point, and the disk came back just after the worker had read that. The adoption left out the disk's files, with status 0.

**Cause.** Where a link leads is known only after the walk, and [was judged only then](older-copy-under-a-mount.md), when the disk was there.

**Fix.** The worker compares the table of mounts before and after the walk, and walks again if it has changed above or below a place that a link led to. It does not refuse at once, because
the walk itself may have set off an automount. After three repeats it reports the folder as not mounted.

**Test.** `a_linked_mount_that_returns_during_a_listing_is_listed`.

**Cost.** The table is read twice more for each listing.

**A second fix.** An independent attempt to break this had the disk both go and return within one walk. The table was the same at both ends, and the adoption left out a file, with status 0. The worker now also notes
on which mount it read each folder, and walks again if one is on another by the end (`covered_since`). That holds for folders that no link leads to as well, and costs one more `open` for each folder. The test is
`a_linked_mount_that_goes_and_returns_during_a_listing_is_listed`.

An independent attempt to break the second fix adopted 33,000 folders in 3 s, with another file system and a bind mount among them, and a folder on an overlay. Neither was doubted. Automounts and Btrfs were not run.

**Left.** Before Linux 5.8 a mount is known only by its device, so that second check does not see a bind mount from the same file system.
