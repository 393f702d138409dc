# The lab's meter saw overlaps where there were none

**Found by.** Two independent tests of the promise that transfers never outnumber the slots.

**How it showed.** With no fault, the peak was above the slots if a download had one byte, or if some ports were far slower than was stated.

**Cause.** One sealed byte has the size of a clear-to-send, so its receipt was taken for a transfer the other way. And only a gap ended a transfer, so two short ones on a kept
connection of a slow port read as one, which spanned those in between.

**Fix.** A connection's first exchange that ends with 19 bytes from the callee and 20 from the caller counts as a download. If anything follows, it counts as before.
A receipt and a call together end a transfer. Either alone does not, so a stream that merely has packets of those sizes stays whole.

**Test.** `a_download_of_one_byte_is_a_transfer_and_its_receipt_is_none`, and `transfers_that_take_turns_on_kept_connections_do_not_overlap_and_others_do`, which also has five real overlaps.

**Cost.** In the sums, such a download still counts as a hand-off and as 20 bytes of payload.
