# An index of a file's first, unplaced reads hid all the others

**How it showed.** The plain model, with its new stale indexes (seed 7), lost reads with `--regions` and status 0. The file said
that it was sorted, but began with unplaced reads, and its index had been made when only those were written.

**Cause.** Where the index's placed reads end, only the next read was looked at, and then only reads of later blocks.

**Fix.** The next 1,024 reads are looked at too. None may have a place, and there may be no more than the index has counted.

**Test.** `an_index_of_the_unplaced_reads_with_which_a_file_begins_is_ignored`, and that seed of `nights::confusions`.

**Cost.** The client inflates a few more blocks of each indexed file.
