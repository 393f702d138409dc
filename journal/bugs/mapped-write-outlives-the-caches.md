# A write through a mapping outlived the caches

**How it showed.** A second write through an open mapping moved no `ctime`, so the old packed reference and the old pileups were
used for ever.

**Cause.** Only the first write to a clean page moves the `ctime`.

**Fix.** Before a file is read for a cache, `shows_next_write` asks for a read lease, which the kernel refuses while the file is
open or mapped for writing. Nothing is then cached. Where leases tell nothing, as for another user's file, it syncs the
file, so that the next write faults. A reference is always synced, since it is costly to pack again.

On tmpfs, ramfs and hugetlbfs nothing is cached. An independent check found that neither a lease nor a sync tells anything of another user's file there.
An attempt to break the fix then found that a lease is of no use even to the owner: a mapping that is made later can read a page and then write it, and
the `ctime` never moves.

An overlay hides its layers, and a sync through it succeeds without effect if the layer is on tmpfs or the mount is `volatile`. There the worker asks for the
file's extents with `FIEMAP_FLAG_SYNC`, which reaches the layer itself and writes its pages back. If the layer cannot answer, nothing is cached.

On a network file system the writer may be on another machine or on the server, which no lease or sync of ours reaches, and some such systems put off or make up
their times. A FUSE file system whose times never move showed it: the second job gave the first one's counts. So times are now trusted only on a list
of local file systems. That rule covers pileups, bases, packed references, proofs of indexes and the hashes by which workers compare files. Earlier notes
and proofs are not used. To hash the file at each reuse would also be right, but would save none of the reading.

**Test.** `kept::nothing_is_kept_of_a_file_on_a_network_file_system_since_its_times_need_not_move`, `kept::nothing_that_is_cached_hides_a_second_write_through_a_mapping`,
`kept::an_overlay_hides_no_write_through_a_mapping_and_keeps_its_caches_if_it_has_a_disk` and
`kept::nothing_is_kept_of_a_file_on_tmpfs_since_a_later_mapping_can_write_it_unseen`.

**Attacked.** An independent check kept a mapping of a SAM file whose descriptor it had closed, and changed the allele through it three times without
moving the `ctime`. A job ran before each change, and all workers were restarted after it. The next job reused only the other file each time, and gave
one machine's rows.

**Cost.** Four system calls for each split, or one `fdatasync`. Each reference is packed once more. Input on tmpfs is read by every job, and a
reference there is packed and an index proved each time. So it is under an overlay whose layer does not tell extents, such as SquashFS or NFS.

**So it is on NFS, Lustre and every other network file system,** which is the larger cost: a second night on files that are named by their paths there takes as long as the
first. Files that are adopted with their hashes keep their pileups and bases, from the first job that reads them after they are hashed. None of this was timed.

**Left.** No real NFS server was tried. An adopted file that is written without moving its times is not noticed until it is read: the kept counts are those of the
content that was adopted, which is what the data set names. A write of that kind while a job reads a file by its path has [a page of its own](write-through-a-mapping-under-a-job.md).

An independent review followed each user of the rule, and found that nothing is hashed, packed or proved more than once for a job and a machine. The test needs only Python,
`unshare` and a kernel with `/dev/fuse`. On 9p and virtiofs nothing is cached either, so the tests of reuse need their temporary folder on a local disk.
