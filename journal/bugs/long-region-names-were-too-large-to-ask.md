# Coverage by name was refused for long names

**Found by.** An independent test of the stated limits.

**How it showed.** `--coverage --by-name` with 22,500 long names was "too large for the workers".

**Cause.** A round had up to 30,000 regions with their names, and a plan may have 1 MiB.

**Fix.** The holders only compare names. So the client sends each name's rank, and puts the names back into the answer.

**Test.** `long_names_that_no_plan_would_hold_come_back_in_the_answer`.
