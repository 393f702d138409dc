# The sets of a store's homes wore out with age

**How it showed.** We [measured it](../homes.md#sets): 8 sets became 52 after 24 workers were replaced. The chance that three lost machines take a range with them grows with that number.

**Cause.** A repair spreads a lost worker's ranges over many others, and its successor does not get all of them back.

**Fix.** Ranges are [regrouped](../which-copies-count.md#sets-of-homes) after ten quiet minutes. A range whose three homes are lost together is still lost, which is beyond the promise.

**Test.** `sets_of_homes_do_not_wear_out_as_workers_are_replaced`.
