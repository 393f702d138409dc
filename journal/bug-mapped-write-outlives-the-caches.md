# A write through a mapping outlived the caches

**How it showed.** A second write through an open mapping moved no `ctime`, so the old packed reference and the old pileups were
used for ever.

**Cause.** Only the first write to a clean page moves the `ctime`.

**Fix.** Before a file is read for a cache, `shows_next_write` asks for a read lease, which the kernel refuses while the file is
open or mapped for writing. Nothing is then cached. Where leases tell nothing, as for another user's file or on NFS, it syncs the
file, so that the next write faults. A mapping on another NFS client, or of another user's file on tmpfs, still cannot be seen.

A reference is always synced, except on tmpfs, since it is costly to pack again.

**Test.** `kept::nothing_that_is_cached_hides_a_second_write_through_a_mapping`.

**Cost.** Four system calls for each split, or one `fdatasync`. Each reference is packed once more.

**Left.** `known-issues/mapped-write-to-anothers-file-on-tmpfs` shows the case of tmpfs.
