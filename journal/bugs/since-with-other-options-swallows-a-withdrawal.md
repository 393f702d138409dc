# An older `--since` with new options swallowed a withdrawal

**Found by** an independent review of [the fix for an older `--since`](one-off-since-swallows-a-withdrawal.md).

**How it showed.** The job with the older `--since` also had a new threshold, which the nights then kept. No `changes.tsv` ever withdrew the person.

**Cause.** Such a job was compared only with the last changes that had its own options, and there were none.

**Fix.** A job whose options differ from those of the job that it names is also compared with the last changes of any options. If it may hide a change, the next night does not count from it. If that night has no other start, it is refused, and is not advised to name that job.

A job that names one with its own options is still believed about changes with others. That is how a user says that she has not applied those, and she would otherwise be asked every night.

**Test.** `an_older_since_with_other_options_swallows_no_withdrawal`, and the plain model.

**Cost.** The night after such a job may need `--since`.
