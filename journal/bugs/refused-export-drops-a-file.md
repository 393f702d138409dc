# A refused export had already dropped a file from its target

An independent test of exports and imports exported to a cohort with other read filters. It was refused, and had taken out a file that the data set once dropped.

Drops and relabels were followed in the step that exchanges withdrawals, before the checks. All checks now come first (`folder/src/carrying/checks.rs`).

`an_export_that_is_refused_for_its_read_filters_has_dropped_nothing` shows it.
