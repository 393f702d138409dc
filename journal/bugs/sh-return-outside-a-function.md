# A `sh` script's `return` outside a function takes bash's branch

**Found by** an independent test of the clients. df2fab9d has it too.

**How it showed.** `(return 0 2>/dev/null) && a || b` ran `b` with status 0, where dash runs `a`.

**Cause.** Bash runs the script so that it can be watched, and its `return` fails there.

**Fix.** The job fails, and says that the two shells read it differently.

**Test.** `a_return_outside_a_function_is_as_in_dash_or_fails`.
