# A failed command in a `stream` script did not always fail the job

**How it showed.** An independent test of `stream` called a missing program in the background, in an argument, before `&&`, through `/bin/sh -c` and `xargs`, and under `#!/bin/sh -u`. Each job committed an empty output.

**Cause.** `errexit` skips the first three places. The others went past the function that stood for `sh`.

**Fix.** [Traps watch the shells](../watching-shells.md), and `/bin/sh` itself is covered in the sandbox.

**Test.** `stream_shells::a_missing_program_fails_the_job_wherever_it_is_called`, and its twin for a program that fails in silence.

**Cost.** The shell's own commands are many times slower. A test of the user's own before `&&` must be written with `if`.
