# A shipped script for `sh` printed other keys

**How it showed.** An independent test of `stream` echoed the words `-e` and `D:\x64`. The records differed from those under `sh`.

**Cause.** Bash ran the script with `echo -e` for dash's `echo`. That has more options and escapes.

**Fix.** `echo`, `printf`, `local` and the special variables follow dash. Syntax that the two shells are known to read differently fails the job.

**Test.** `stream_shells::a_sound_script_prints_what_plain_sh_prints`.

**Cost.** A `printf` with a fraction or an unusual escape starts dash. A script that begins with `#!/bin/sh` and has `&>` or `$'..'` must name bash.
