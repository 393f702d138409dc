# A test of resuming failed by chance

**How it showed.** `a_transfer_that_is_suspended_again_and_again_arrives_whole` failed once in a full run on a busy machine. The items had
arrived whole, but every try had begun at offset 0.

**Cause.** The test was wrong. It ended each try after a number of yields, and required that some try be cut short part of the way. That
depended on when the disk threads ran.

**Fix.** One try is now suspended before its first byte. Then the receiver's disk holds tries up, until two have begun at different offsets above 0. The old loop and its assertions
follow unchanged. An independent review found a first version, with one such try, too weak, and asked for two.

**Test.** That test itself.
