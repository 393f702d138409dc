# A plan could invent workers

**How it showed.** A plan whose input listed an unproved copy on a made-up worker added that worker to the cluster, and
adoptions then waited for it.

**Cause.** The forecast looked up the names that the client had supplied, which registers them.

**Fix.** Plans pass [the same check as submissions](one-submission-kills-every-scheduler.md), so no name of a worker
can come from a client's file.

**Test.** `a_shared_file_has_no_copies_on_workers` in `hostile`.

**Cost.** None.
