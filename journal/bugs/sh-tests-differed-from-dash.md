# A test in a script for `sh` took the other branch

**How it showed.** An independent test of the watched shells asked `[ "$n" -gt 3 ]` of a 5 before a carriage return, as in a file from Windows. Dash says yes, and the job committed no. `-nt` with a missing file and `printf --` differed too.

**Cause.** Bash runs these scripts, and its own `test` answered. The stand-in for `printf` took `--` for the format.

**Fix.** Dash answers those calls.

**Test.** `stream_shells::tests_and_formats_mean_what_they_do_in_plain_sh`.

**Cost.** Each test under `sh` is slower, and those calls start a process.
