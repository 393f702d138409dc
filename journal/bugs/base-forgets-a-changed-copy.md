# A base kept the counts of a changed copy

**How it showed.** With `--trust-copies`, one night read a changed file. The original came back, and the next night kept the
changed counts.

**Cause.** A file was settled if its premises were among the base's, and an untouched copy gave none.

**Fix.** Every read without a hash gives its copy's inode and `ctime` as a premise. Once all input is mapped, each file's premises
must equal the base's, which also catches a base that had read two copies.

**Test.** `bases::what_a_changed_copy_gave_the_base_goes_when_the_original_is_back`.

**Attacked.** An independent check changed one of two trusted copies in place, keeping its length and time, and ran two nights on that copy alone. It
then drained and stopped its holder, started the other, and changed the leader. The next job built on the base, counted that sample afresh, and gave
the original's rows.

**Cost.** A sample is counted afresh if another set of trusted copies is read than before.
