# Lazy adoptions escaped the quota

**How it showed.** One analyst stored 326 MiB of metadata against a quota of 256, and could have stored 16 GiB.

**Cause.** The names that a lazy adoption looks for, and the reason for its failure, were not counted.

**Fix.** They are counted at their encoded size. A list of data sets that would be over 16 MiB gives only the start of each
reason.

**Test.** `the_names_that_a_lazy_adoption_keeps_count_towards_the_quota`.
