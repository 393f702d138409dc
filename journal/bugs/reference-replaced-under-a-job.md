# A running job lost its reference

**How it showed.** The FASTA file was replaced under a submitted job, which then waited for an upload and failed.

**Cause.** Each new executor opened the FASTA file again.

**Fix.** The first executor pins the packed form in the job's folder, by a hard link or, if it is small, a copy. A note
in the cache lets the same job find a large one after the worker has restarted.

**Test.** `a_job_keeps_its_reference_and_blames_the_machine_for_a_damaged_copy`.

**Attacked.** An independent check rewrote a small reference in place 8 s into a submitted job, and restarted a worker and the leader. It then deleted
the file and restarted a second of the three workers. The job committed the output of the first reference.

**Cost.** A copy that the cache evicts keeps its room until the job ends.
