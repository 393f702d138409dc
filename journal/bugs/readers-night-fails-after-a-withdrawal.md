# A reader's night fails after a withdrawal from a shared file

**How it showed.** In a check of nights, a reader's night failed after a person had left a shared file, until the owner had run one.

**Cause.** A night reads such a file again for its counters, and only the owner's may add to the store. An uploaded file had no carved member at all.

**Fix.** Uploads are carved too. A night that cannot add to the store uses the carved member.

**Test.** `a_readers_night_needs_no_night_of_the_owner_after_a_withdrawal_from_a_shared_file`.

**Cost.** That night reports no read counters.
