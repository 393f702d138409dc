# A job lost a small reference when its workers restarted

**How it showed.** A FASTA file of under 4 MiB was replaced under a submitted job, and the workers were restarted. The job waited for an
upload, and failed.

**Cause.** Such a file was packed in memory, and [pinned](reference-replaced-under-a-job.md) only in the job's folder, which a restart removes.

**Fix.** A worker also saves it in `small-cache`, with the same note as for a large one, that this job has read it. That is a cache of its own,
so that many small references cannot push out a genome.

**Test.** `a_job_keeps_a_small_reference_though_its_worker_restarts` in `variants`.

**Cost.** Each worker writes about 1 MB at most for each such job, and keeps 256 files at most.

An independent attempt to break this found that [a copy that could not be saved failed its task](small-cache-fails-tasks.md). It read that the
folder is private to the worker, is bounded, and loses only files that are named as the cache names them.
