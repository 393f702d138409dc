# A `sh` script's `return` outside a function takes bash's branch

**Found by** an independent test of the clients. df2fab9d has it too.

**How it showed.** `(return 0 2>/dev/null) && a || b` ran `b` with status 0, where dash runs `a`.

**Cause.** Bash runs the script so that it can be watched, and its `return` fails there.

**Fix.** None was tried.

**Test.** `a_return_outside_a_function_succeeds_as_in_dash` is expected to fail.
