# CRAM is decoded with the worker's rights

**Found by** a review of the guarantees. No flaw in htscodecs is known, and this is not fixed.

**Why not.** We looked for a sandbox of the executors that could confine it, by reading, and there is none. An executor only contains crashes. It opens runs, parts and input by their paths, and is kept for tasks of any job and any user.
The one sandbox is that of `stream`. It starts bubblewrap for each command, needs user namespaces, and is used only with `--allow-stream`.

Confining an executor to the worker's folders would gain little, since all users' data lies there. It would take either an executor for each user that gets its files as descriptors, or a process without rights that decodes blocks over shared memory.
The first changes how every task reads and writes, and the second lies on the path that limits the speed of CRAM. Neither was built or measured.
