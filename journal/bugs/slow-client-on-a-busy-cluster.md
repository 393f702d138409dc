# A client on a slow link lost every transfer while others waited

**How it showed.** With under 1/128 of `port-rate`, a download on a busy cluster failed after 150 s, and told its user to check firewalls.

**Cause.** A slow transfer loses its lease to one that waits. Each try began at the first byte, and three of them meant "unreachable".

**Fix.** It still loses its lease, but [is resumed](a-pause-in-writing-breaks-transfers.md), and a try that got further is no failure.
Each later try is charged to its user as one second of a port, and not as all of its bytes again.

**Test.** `a_transfer_that_gets_further_with_each_try_is_resumed_and_never_handed_back`.

**Attacked.** An independent check tried the other direction: an upload of 400 kB at 200 kbit/s, while three clients downloaded without a break
through the only slot. It ended after 29 s, and was read back.

**Cost.** A crawling link between workers is no longer taken for a cut one, so only the test for slow ports moves work away from it.
