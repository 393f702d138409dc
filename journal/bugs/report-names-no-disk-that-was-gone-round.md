# The report did not name a disk that the job had gone round

**How it showed.** A job beside a disk whose syncs hang ended after 5.5 s, and its report named no sick worker. The test of that
failed once in a full run, and not in ten further runs.

**Cause.** By the report's times, a transfer had stalled on that disk for 4 s, and the job had then gone round it. Slow syncs are
judged a second or so later. `sluice nodes` already named a stalled disk, but the report did not.

**Fix.** Both now use `Cluster::symptom_of`.

**Test.** `a_job_ends_without_a_disk_whose_syncs_hang_and_the_disk_is_named`, which is unchanged, and meets this only in some
runs.
