# Nights of old releases lack some records

**Found by** an independent test of upgrades.

**How it showed.** A sample was `M` in the last night of version 5, and `F` in the next. She was not among its changes. df2fab9d does that too. `--since` a night of version 3 is refused, and so is a withdrawal after a night of version 3 or 4.

**Cause.** The migration takes sexes that were never recorded for an empty list. By reading, the older outputs have no record of their input that can be used.

**Fix.** Such sexes are now [unknown](../converting-once.md#what-was-not-recorded), and `--since` that night is refused. The refusals about versions 3 and 4 are not changed by this.

**Test.** `changes_are_not_counted_from_a_night_whose_sexes_are_unknown`.
