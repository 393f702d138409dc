# Last copies waited for lesser ones that had begun

**Found by** a review of the fix for [small transfers behind stand-ins](small-transfers-wait-behind-stand-ins.md).

**Cause.** The repair queue began last copies first, but the slot table had one queue for all that had begun, and there stand-ins never gave way to each other.
A drain could have 32 copies under way for each slot. They also counted against the limits that decide whether a last copy may begin.

**Fix.** Lesser copies of single blobs no longer count against a last copy. It goes first in the slot table, and a lesser stand-in gives way to it after its turn.

**Test.** `last_copies_take_the_slots_of_lesser_ones_that_have_begun`.
