# A count of 0 failed a sound `stream` script

**How it showed.** An independent test of the watched shells found that `echo "$(grep -c x f)"`, `done < <(grep x f)` and a tested function with `return $?` failed the job. So did `echo a; (grep -q x f) || echo no`, and reading `PIPESTATUS` after `set +e`. All had worked under `errexit`.

**Cause.** The ERR trap failed any subshell at once, and reading a status did not count as testing it. A subshell's status was blamed on the command before it.

**Fix.** A subshell may end with the "no" of a search, and its caller judges that status. A status that the next command reads is left to the script in those two places. The command before a subshell is left to ERR.

**Test.** `stream_shells::a_count_of_nothing_and_a_status_that_is_passed_on_are_no_failures`.

**Cost.** Within a tested block, where ERR is silent, a failure just before a subshell goes unseen.
