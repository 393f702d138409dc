# A decimal comma made a list of groups

**Found by** an independent test of what an analyst meets.

**How it showed.** The dose `1,5` put a sample into the groups 1 and 5.

**Cause.** The fix for the lists of bcftools split at every comma.

**Fix.** A comma between two digits is refused, with both ways to say it.

**Test.** `a_decimal_comma_makes_no_list_of_groups_and_figures_of_uncounted_regions_are_refused`.
