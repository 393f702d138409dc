# A held slot did not count against a new uplink

**Found by.** An independent attempt to break the holding of slots.

**How it showed.** A sender fell silent, and its rack's uplink was then stated for the first time. The leader granted all of that uplink, though the sender's buffer might still cross it.

**Cause.** A hold kept the weights that its transfer had claimed, and not its ends.

**Fix.** It keeps the ends too, and its weights grow to what they would claim now.

**Test.** `a_slot_that_is_held_for_a_silent_sender_counts_by_what_is_stated_later`.

**Cost.** None. A new leader still holds no more for a rack than its uplink now carries, since the log does not say what it carried before.
