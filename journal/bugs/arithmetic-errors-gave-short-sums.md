# A `stream` script's sum over a value that is no number was committed

**How it showed.** An independent test of the watched shells summed 1, 1.5 and 2 in a bash loop, and the job committed 1. Under `sh`, 1, `NA` and 2 gave 3, where dash fails.

**Cause.** After an error in arithmetic, bash leaves the loop and goes on with the next line, without running the ERR trap. It also reads a variable's text as an expression, and dash does not.

**Fix.** A failed assignment, `echo`, `printf` or `local` with arithmetic fails the job. Under `sh`, the variables of a sum are checked before it is made.

**Test.** `stream_shells::a_sum_over_what_is_no_number_gives_no_answer`.

**Cost.** Arithmetic under `sh` is slower. In bash, such an error among another command's arguments can still go unseen. Under `sh`, a sum that holds a substitution or an assignment is not checked.
