# The coverage of an exome was refused

**Found by** an independent test of the answers to questions.

**How it showed.** With 200,000 targets, `--coverage` and `--new-since` failed as too large for the workers.

**Cause.** A plan has all regions, and a request to the workers holds 1 MiB.

**Fix.** Coverage is asked in rounds of 30,000 regions. With more than that, `--new-since` compares the sites on the client. A denser encoding would only have moved the limit.

**Test.** `more_regions_than_one_request_holds_are_answered`.

**Cost.** Each round plans from the whole list again.
