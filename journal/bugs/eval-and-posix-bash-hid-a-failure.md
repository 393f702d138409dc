# `eval`, a piped script and `bash --posix` hid a failure from `stream`

**Found by** an independent test of `stream`.

**How it showed.** `eval "zcat absent | grep -v '^#' | cut -f1"`, `echo 'cat absent && echo more; echo end' | bash` and `bash --posix -c 'zcat absent | cut -f1'` committed a short output. A review of the fix found the same under `env -i bash`, an exported `SHELLOPTS` and a `BASH_ENV` of the script's own, and for a background pipeline in a sourced file.

**Cause.** No trap ran after such a pipeline. A failed command whose text was not found passed for a tested one. And those shells never read the file that sets the traps.

**Fix.** A trap for CHLD judges the pipeline, a failure that cannot be placed fails the job, and `/bin/bash` is covered. [The design](../watching-shells.md#text-that-the-script-does-not-contain) has the costs and what is left.

**Test.** In `stream_shells.rs`, the three that were expected to fail, and the six after them.
