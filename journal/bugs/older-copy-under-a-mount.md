# An older copy under a vanished mount was adopted in its place

**How it showed.** A disk was mounted over a folder that still had an older copy of its files. The worker restarted without the mount, and the next adoption
took the old files and left out the newer ones, with status 0. So it did if the mount point lay above the worker's root. And an adoption passed over a
bare mount point if only a link to a folder led there.

**Cause.** A worker took a disk for given up as soon as one file that it had listed there was at the same path again. It remembered only the mount points at or under its roots.
And it compared them only with the folder that was named, though a listing follows links.

**Fix.** Files no longer give a disk up, since they may be an older copy, half of a move, or tonight's file under last night's name. Only the mark `.sluice-not-mounted`
or the removal of the folder does. A worker also remembers the mount point of each root's file system, and judges each folder or file that a link leads to as if it had been named.

**Test.** `an_older_copy_under_a_mount_does_not_pass_for_the_disk`, `a_mount_above_a_root_is_remembered` and `a_mount_is_missed_by_an_adoption_that_follows_a_link_to_it`, all seen to
fail without the fix. `a_file_that_was_written_into_a_bare_mount_point_does_not_hide_it` used to accept a move without the mark. It now asks for a refusal first, and for the same
answer as before once the mark is there.

**Attacked.** An independent check reached an older copy through a chain of two links, after a restart without the
mount. The adoption was refused, also with `--trust-copies`, and a lazy one went on waiting. A folder beside the mount
point was adopted as usual.

**Cost.** Whoever moves a disk's files to the same paths, or takes a worker out of a container in which its root was on a volume, must run one `touch`. The refusal says where.

**Left.** Nothing. A mount that comes back during the very walk has [a page of its own](linked-mount-returns-during-a-walk.md).
