# `--overwrite` deleted input that it read through an overlay

**How it showed.** A job read an earlier output through an overlay mount of its folder, as a container may show it, and
was told to overwrite that folder. It deleted its input, and exited with 0.

**Cause.** The guard [compared devices and inodes](overwrite-through-bind-mount.md), and an overlay has its own.

**Fix.** An input is also taken for a file that would be deleted if it has its name, its length and both of its times.
The leader [compares adopted files](overwrite-misses-input-under-other-names.md) in the same way.

**An independent attempt to break the fix** was refused through links, a list of inputs and two stacked overlays, and could still read
a copy or a hard link. But one file of an overlay that was mounted by itself, under another name, was deleted. The name is now
not compared if the file is on another device than its folder.

**Test.** `overwrite_knows_its_input_through_an_overlay_and_tells_it_from_a_copy`.

**Cost.** A file in a snapshot of the file system has all of these too. So an output cannot be overwritten by a job that
reads its snapshot.

**Through FUSE.** A mount that showed other times than the file's own, or another name, still hid it. So if an input has the length of a file that would be deleted, is on another device, and either of the two is on FUSE,
their bytes are now compared. The folder is refused if they are equal or cannot be read. `overwrite_knows_its_input_through_a_mount_that_shows_other_times` shows it, and
`overwrite_tells_an_input_on_fuse_from_an_output_of_the_same_length` shows that a file which differs only at its end is still sound input. The cost is that such files are read up to their first difference,
and that a true copy is refused too if it or the output is on FUSE, unless both are on one mount.

**Left.** A mount that shows other bytes, as one that decompresses does, still hides the file. `overwrite_knows_its_input_through_a_mount_that_shows_other_bytes` is expected to fail. No comparison can fix that:
the name, the times, the length and the bytes are all the mount's to choose, so the file can equal any unrelated input in all of them. A file system other than FUSE that shows other times or names hides the file too.
The bytes are not compared there, since that would refuse an ordinary copy on another disk.

An independent check gave an earlier output through FUSE by its path, by a link, by a folder of links and as a `--file` of `stream`. All four were refused, and the output was unchanged.
Another output could still be overwritten by a job with that input.
