# A write through a mapping outlived the caches

**How it showed.** A second write through an open mapping moved no `ctime`, so the old packed reference and the old pileups were
used for ever.

**Cause.** Only the first write to a clean page moves the `ctime`.

**Fix.** Before a file is read for a cache, `shows_next_write` asks for a read lease, which the kernel refuses while the file is
open or mapped for writing. Nothing is then cached. Where leases tell nothing, as for another user's file or on NFS, it syncs the
file, so that the next write faults. A reference is always synced, since it is costly to pack again.

On tmpfs, ramfs and hugetlbfs nothing is cached. An independent check found that neither a lease nor a sync tells anything of another user's file there.
An attempt to break the fix then found that a lease is of no use even to the owner: a mapping that is made later can read a page and then write it, and
the `ctime` never moves.

An overlay hides its layers, and a sync through it succeeds without effect if the layer is on tmpfs or the mount is `volatile`. There the worker asks for the
file's extents with `FIEMAP_FLAG_SYNC`, which reaches the layer itself and writes its pages back. If the layer cannot answer, nothing is cached.

**Test.** `kept::nothing_that_is_cached_hides_a_second_write_through_a_mapping`,
`kept::an_overlay_hides_no_write_through_a_mapping_and_keeps_its_caches_if_it_has_a_disk` and
`kept::nothing_is_kept_of_a_file_on_tmpfs_since_a_later_mapping_can_write_it_unseen`.

**Cost.** Four system calls for each split, or one `fdatasync`. Each reference is packed once more. Input on tmpfs is read by every job, and a
reference there is packed and an index proved each time. So it is under an overlay whose layer does not tell extents, such as SquashFS or NFS.

**Left.** A mapping on another NFS client cannot be seen until that client writes its pages back. That was not tried.
