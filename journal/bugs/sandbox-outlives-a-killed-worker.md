# A sandbox outlived its killed worker

**How it showed.** A worker was killed while a sandbox was being made, and an idle `bwrap` process stayed for ever.

**Cause.** Bubblewrap asks for a parent-death signal only after it has forked. Its child asks later still, and until then waits for a
word from its parent, which never comes if that has died.

**Fix.** A small shell is started first, and bubblewrap joins its process group. When its pipe from the worker closes, it kills that group and
the sandbox's process 1. The first fix had relied on [the tracer](tracer-gave-wrong-answers.md), whose end killed all that it traced.

**Test.** `a_sandbox_that_is_still_being_made_ends_with_its_maker`.

**Cost.** One more process for each command.

**Left.** The gap is open again if that shell is killed at the same moment as the worker.

An independent attempt to break the fix killed 200 runs at random moments of their first 120 ms, and found no process left.
