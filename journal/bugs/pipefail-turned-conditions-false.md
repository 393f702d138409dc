# `pipefail` turned a true condition false

**How it showed.** An independent test of `stream` ran `if cut -f1 f | grep -q ERROR` on more than a pipe holds. The job committed the other branch.

**Cause.** Sluice exported `pipefail`, and `cut` died of a broken pipe.

**Fix.** [Traps watch the shells](../watching-shells.md) and read `PIPESTATUS`. The script sees the plain status, and a broken pipe is no failure.

**Test.** `stream_shells::a_sound_script_prints_what_plain_bash_prints`.

**Cost.** A script that tests a whole pipeline must set `pipefail` itself. Otherwise an early failure in it fails the job.
