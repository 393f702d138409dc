# A withdrawal during a night passed for a change

**Found by** `checker.nights --mornings`, in one of twelve runs.

**How it showed.** A night counted from a job whose output was removed. A person was withdrawn after the night was accepted, and it listed her as changed.

**Cause.** Every member that a withdrawal had taken was treated as gone, though this night still had hers.

**Fix.** The remembered names stand only for members that the store no longer holds.

**Test.** `nobody_has_changed_for_being_withdrawn_after_the_night_was_accepted`.

**Cost.** None.
