# `--sample-stats` said nothing of regions that were not counted

**Found by** an independent test of what an analyst meets.

**How it showed.** It answered from the counted part alone.

**Cause.** It skipped the check that rows and carriers have.

**Fix.** It has the same check.

**Test.** `a_decimal_comma_makes_no_list_of_groups_and_figures_of_uncounted_regions_are_refused`.
