# Tests missed the moment between a wave's exchanges

**How it showed.** Two of the tests that kill a mapper between the exchanges failed once each, on a machine with a load of over 100. In one the job had committed
before that moment was seen. In the other no input was mapped again after the kill.

**Cause.** The tests ask for the status until they see that moment. With `--pooled` or a high `--min-alt-fraction` there are so few sites that it lasts about 150 ms,
and the last one ends with the job. A slow command misses it, or kills a worker that is no longer needed.

**Fix.** The tests were wrong, and not the engine. A run that ends without the scene is judged like any other, and then the scene is set again, ten times at most.
A test passes only after a run in which the mapper was killed at that moment and its input was mapped again. A job that hangs, fails or is wrong fails it at once.
The input, the rates and the limits are unchanged.

**Judgement.** Someone who did not change them found the old tests wrong and the new form as strict: it could hide only an occasional misreport in the status, and never a wrong
answer, a failure or a hang. All of 76 runs at loads of up to 300 needed one scene. With each `status` slowed by 250 ms, 7 of 27 needed more and two needed five, so the limit is ten.

**Cost.** None.
