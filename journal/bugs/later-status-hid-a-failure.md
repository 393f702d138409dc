# A later status hid a failure in a `stream` script

**How it showed.** An independent test of the watched shells let `tool` fail in `if tool | grep -q x`, in the first job of `wait $a $b`, and in `echo "$(f)"` where `f` says `tool || exit 1`. Each job committed.

**Cause.** A pipeline was judged only if its last command succeeded. `wait` was taken to give the script each job's status. A substitution was recognised by its last command, which may stand in a function.

**Fix.** The earlier commands of a pipeline and the earlier jobs of `wait` are always judged. A substitution is also recognised by its first command.

**Test.** `stream_shells::a_failure_is_not_hidden_by_a_later_status`.

**Cost.** A script that expects `tool` to fail in `if tool | grep -q x` needs `set -o pipefail`, or `{ tool || true; }`.
