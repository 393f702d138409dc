# One job with an older `--since` swallowed a withdrawal

**Found by** an independent test of the deliveries.

**How it showed.** A person was added in one night and then withdrawn. A job with `--since` the night before had no line for her, and neither had any later night.

**Cause.** Any delivered changes became the start of the next, whatever they had gone back behind.

**Fix.** Such a job counts as the start only if it is shown to undo nothing of the last changes. Otherwise the next night counts from those, and also lists what it undoes of that job.

**Test.** `changes_since_an_older_job_swallow_no_withdrawal`, the two tests after it, and the plain model.

**Cost.** The next night may deliver some samples again.
