# `errexit` cut sound `stream` scripts short

**How it showed.** An independent test of `stream` ran `cat <(grep ERROR f; grep WARN f)` on a log without errors. The job committed an empty output.

**Cause.** Sluice exported `errexit`, which ended the subshell at the first `grep`. Bash drops that status.

**Fix.** [Traps watch the shells](../watching-shells.md), and `errexit` is not set. This script now fails the job, which names the `grep` and says what to write.

**Test.** `stream_shells::a_doubtful_script_prints_the_same_or_is_told_what_to_write`.

**Cost.** A harmless status in a substitution must be tested, as anywhere else.
