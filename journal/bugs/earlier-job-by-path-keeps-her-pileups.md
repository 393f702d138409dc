# An earlier job by path keeps her pileups

**How it showed.** In an independent review of rights, a job over a file's path was accepted before a withdrawal and mapped after it. Her pileups stayed on the workers, even after a repeat of the withdrawal.

**Cause.** Workers dropped what they had kept by path only when the withdrawal's memo arrived.

**Fix.** The catalog notes the jobs over paths that are unfinished at a withdrawal. When one ends, another memo has the workers drop again. Unlike an order, a memo also reaches a worker that is down at the time.

**Test.** `pileups_that_an_earlier_job_keeps_by_path_go_when_it_has_ended`.

**Cost.** All runs that were kept by path are lost once more for each such job. Version 7 has one more kind of memo.
