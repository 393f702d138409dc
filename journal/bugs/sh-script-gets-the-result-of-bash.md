# A `sh` script got the result of bash

**How it showed.** An independent test of `stream` found that `${#word}` in a UTF-8 locale, `$((--n))`, `10>file`, `$_` and `[ a == a ]` printed other than under dash, with status 0.

**Cause.** Bash runs such scripts, since [dash cannot be watched](../watching-shells.md). It followed the script's locale, and understood more than dash does.

**Fix.** Dash must parse the script. Before each command, the forms that dash parses but does not know are refused by name. The shell itself stays in the C locale,
while its programs get the script's. Assigning the locale with `for` or `select` did not hide it from bash; a name reference from `REPLY` does.
This is still a list, and no proof. Running the real dash would be one, but would let every failure in a pipeline commit a short answer.

**Test.** `a_script_for_sh_never_gets_the_result_of_bash`.

**Cost.** A script that begins with `#!/bin/sh` and needs bash must now name bash. Each of its commands costs a few more of the trap's.
