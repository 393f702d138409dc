# A tested loop after an empty `grep` failed its job

**Found by.** An independent comparison with the last release.

**How it showed.** `grep x | while read l; do ...; done || true` failed a `stream` job when nothing was found. So did such a pipeline at the end of a tested function or block.

**Cause.** The test was looked for only right after the pipeline's last simple command.

**Fix.** Status 1 of `grep` is also excused there if a calling function is tested, or a block or loop that ends after it. Any other status still fails the job.

**Test.** `a_search_may_find_nothing_at_the_end_of_what_is_tested`.

**Cost.** A later, unrelated block that is tested excuses it too. The output is then that of a plain shell.
