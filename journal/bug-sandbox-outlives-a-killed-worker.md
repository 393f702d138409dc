# A sandbox outlived its killed worker

**How it showed.** A worker was killed while a sandbox was being made, and an idle `bwrap` process stayed for ever.

**Cause.** Bubblewrap asks for a parent-death signal only after it has forked. Its child asks later still, and until then waits for a
word from its parent, which never comes if that has died.

**Fix.** The signal is asked for before bubblewrap is run. Bubblewrap then waits for its last argument, which it gets once it is
[traced](bug-stream-program-refused-a-process-unseen.md), and without which it fails before it forks. The kernel kills all traced
processes when their tracer ends.

**Test.** `a_sandbox_that_is_still_being_made_ends_with_its_maker`.

**Cost.** None beyond that of the tracing.

**Left.** Where the sandbox is not traced, only the first of the two gaps is closed.

An independent reader went through the fix and ran its test on an overloaded machine, and found no fault.
