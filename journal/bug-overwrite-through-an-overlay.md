# `--overwrite` deleted input that it read through an overlay

**How it showed.** A job read an earlier output through an overlay mount of its folder, as a container may show it, and
was told to overwrite that folder. It deleted its input, and exited with 0.

**Cause.** The guard [compared devices and inodes](bug-overwrite-through-bind-mount.md), and an overlay has its own.

**Fix.** An input is also taken for a file that would be deleted if it has its name, its length and both of its times.
The leader [compares adopted files](bug-overwrite-misses-input-under-other-names.md) in the same way.

**An independent attempt to break the fix** was refused through links, a list of inputs and two stacked overlays, and could still read
a copy or a hard link. But one file of an overlay that was mounted by itself, under another name, was deleted. The name is now
not compared if the file is on another device than its folder.

**Test.** `overwrite_knows_its_input_through_an_overlay_and_tells_it_from_a_copy`.

**Cost.** A file in a snapshot of the file system has all of these too. So an output cannot be overwritten by a job that
reads its snapshot.

**Left.** A mount that shows other times than the file's own, or another name, still hides it. `overwrite_knows_its_input_through_a_mount_that_shows_other_times` is expected to fail.
Such a file looks like a copy, which is sound input. No fix was tried.
