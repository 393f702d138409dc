# A `bgzip` that was killed before its first block left a file that passed

**How it showed.** An independent check gave `--sites`, `--regions`, `--ploidy-file` and `kmers` a `.gz` file of no bytes. Each took it
for an empty text, with status 0. `bgzip` writes nothing for the first 64 kB, so that is what any small file looks like if it is killed.

**Cause.** Gzip was known only by its first bytes.

**Fix.** An empty file whose name ends in `.gz`, `.bgz` or `.bgzf` is refused, as `gzip` itself refuses it.

**Test.** The empty files in `damage_is_rejected_by_name_wherever_the_splits_fall` and in the first test of `nothing_dropped.rs`.

**Cost.** A placeholder must be made with `gzip`, and not with `touch`.
