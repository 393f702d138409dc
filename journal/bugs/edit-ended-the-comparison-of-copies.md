# An edit ended the comparison of lazily adopted copies

**Found by** an independent test of cohort stores.

**How it showed.** A worker was down during the first night, and returned after the next `data add` with a copy that differed. Nothing noticed, and no job had a warning.

**Cause.** Every edit closed the adoption, since a late listing might show a replaced file as it was. So did `--input-timeout`. The first night named only copies that had been listed.

**Fix.** The adoption stays open until every worker on the roster has answered, and an edit only takes its own files out of it. A job names the workers that have yet to answer.

**Test.** `late_copies::edits_and_nights_on_a_store_do_not_end_the_comparison`.
