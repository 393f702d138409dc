# `run --help` gave every job the same description

**How it showed.** All five were described as options for files that the cluster has never seen.

**Cause.** The parser takes the doc comment of a group of options for the description of the command that gets them.

**Fix.** That is now a plain comment.

**Test.** `each_job_has_its_own_description`.

**Cost.** None.
