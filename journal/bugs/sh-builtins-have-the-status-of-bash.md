# A builtin of a `sh` script had the status and the words of bash

**Found by.** An independent test of `stream`.

**How it showed.** `cd absent || echo $?` printed 1 for dash's 2, and `[ -v x ]` was true. Sound scripts with `UID=7` or `command echo` were refused.

**Cause.** Bash runs such scripts, since [dash cannot be watched](../watching-shells.md).

**Fix.** A function stands in for `cd`, `type`, `command`, `umask` and `ulimit`, for one command at a time. Dash itself judges the tests that only bash knows. `UID` and `EUID` are plain
variables, since bash leaves them so if it inherits them. What cannot be matched fails the job: a listing of the shell's state, and a use of the status of a redirection that has failed.

**Test.** `a_builtin_has_the_status_and_the_words_that_dash_gives_it`.

**Cost.** `set | grep` needs bash now. The words of the shell's complaints still differ.
