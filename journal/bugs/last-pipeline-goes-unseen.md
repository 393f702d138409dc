# Four more places hid a failure from `stream`

**Found by.** An independent comparison with the last release.

**How it showed.** A short output was committed after a failure in the last pipeline of `eval` or of a piped loop, in an exported function under `bash -c`, or after `set +e` had been undone by `local -` or a saved `set +o`.

**Cause.** No trap runs after such a pipeline. A single word was taken for a program, which needs no traps. And only `set -e` ended the leniency.

**Fix.** `pipefail` is on for just that pipeline, so that ERR runs, and the job fails if it has changed a status. It stays off where the status may be tested, after `grep`, and before readers such as `head`.
A function gets the traps, and both ways of restoring options are followed.

**Test.** `a_failure_is_seen_where_no_command_follows_it_and_after_options_are_restored`.

**Cost.** There, a broken pipe before an unknown reader fails the job. Loops in subshells, and all commands after an `eval`, cost more of the trap's.
