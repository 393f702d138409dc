# A job mixed two versions of a file that was written through a mapping

**How it showed.** A file was rewritten through an open mapping while a job read it by its path. The job committed some old splits and some new ones, with status 0.

**Cause.** Only the `ctime` told of a write, and [a second write to a mapped page](mapped-write-outlives-the-caches.md) does not move it.

**Fix.** A file whose `ctime` may hide a write is compared by its content. Without a cluster, the job notes a hash of each read, and repeats all of them after the last map. On a cluster, a worker hashes the chunks
of such a file when the job first opens it there, and holds every read to those (`Sightings::first_sight`). That hash is part of its view of the file, so that workers which saw different content are
[compared](whole-files-of-two-versions.md). To refuse a file that has a writer would have been simpler, but an editor may have one open and write nothing.

**Test.** `a_write_through_a_mapping_fails_the_job_that_reads_the_file`, on a disk and on tmpfs, with and without a cluster, and `a_write_on_a_network_file_system_fails_a_job_on_one_machine`.

**Cost.** None for a file on a local disk that nobody has open for writing, but that a job without a cluster now syncs another user's file first. Such a job reads any other file twice, also on a network file system. Each worker
reads the whole of a file that is open for writing or on tmpfs once more for each job, and keeps 0.05% of it in memory. None of this was timed.

An independent attempt to break this found that a cluster still mixed versions on an overlay whose upper layer is in memory, as in some containers. An overlay now counts as the machine's own, so a file there is hashed at
first sight if its layer cannot be synced. That costs each worker one more read of it. The test is `a_write_through_a_mapping_fails_the_job_on_an_overlay_in_memory_too`. An overlay on a disk failed the job, as it should.
The leases did no harm in 206 local jobs on a file that another program opened for writing 106,000 times: no job died, and no `open` was refused.

Another attempt looked for harm to ordinary containers. On an overlay on ext4, three workers read 40.4 MB in all for a file of 40 MB in either layer, as they did without an overlay.

**Left.** A cluster still believes the `ctime` on a network file system, and on any other that is not a known local one. The same check was built for all file systems, and run on FUSE. It failed the job that had mixed versions, as it should.
But eight workers read 371 MB for a file of 40 MB, where they had read 41 MB, since each needs the whole file. So 400 would read it 401 times, and outside the slots. That was taken out again.
To have the workers repeat only their own reads would take another round before each commit, which was not built. `a_cluster_counts_one_version_of_a_file_on_a_network_file_system` is expected to fail.
