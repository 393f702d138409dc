# A full audit log of different entries slowed every scheduler

**How it showed.** An independent check read the new rule by which the audit log makes room. If one user's entries name
50,000 different things, each further entry of anyone cost a pass over them all. One request can add thousands, and
that time is spent when the log is applied, where nobody is charged for it.

**Cause.** The most repeated kind of entry was searched for each time.

**Fix.** The kinds are kept in that order. The same entries are dropped as before, and what is stored has not changed.

**Test.** `a_full_audit_log_of_different_entries_takes_more_at_little_cost`.
