# A Python set of excluded samples excluded nobody

An independent test of the clients found it. `Cohort.fetch(exclude_samples={...}, skip_unknown=True)` wrote the sample that had opted out.

Only lists and tuples became repeated flags, so a set was passed as its text, which is an unknown name. Now every iterable but a string is spread.

`test_any_collection_of_names_is_excluded` shows it.
