# A job counts whole files of two versions (open)

**How it showed.** An independent check had a job commit a mixture of old and new files, which had one length and time of writing, in three
ways. One worker had other files at their paths. Their folder was swapped under the job. They were rewritten in place while the workers'
clocks were an hour ahead of the storage's.

**Cause.** Only workers that read the same file are compared, and a file that is mapped whole has one reader. At first sight a worker
takes a file whose `ctime` is not the listed one for a copy of its own, unless that time lies within the job by its wall clock. To rename a folder moves
no file's `ctime`. Nothing is compared with the client's file.

**Fix.** None yet. The client could list a hash of each file, or of some pieces, for a worker that finds another `ctime`.

**Test.** `known-issues/small-file-differs-on-a-worker` and `known-issues/shared-files-swapped-under-a-job`, which are expected to fail.
