# htsjdk's CRAM shortened reads without `SEQ`

**How it showed.** With `--min-baseq 0`, CRAM that htsjdk had written gave a lower depth than its BAM, at `N`s of the reference.

**Cause.** htsjdk stores such a read with a length of 0, and its unknown bases as differences from the reference. Where the reference is `N`
too there is no difference, so the file does not say how far the read goes on. We had concluded that nothing can tell. The true end is indeed lost, but
it can be told which reads are in doubt.

**Fix.** The job is refused if a record without a length passes the filters under `--min-baseq 0`, does not end in a clip, and is followed
by an `N` of the reference or by its contig's end. The message names the file, and advises `--min-baseq 1` or the BAM.

**Test.** `a_read_without_seq_that_may_have_been_shortened_is_refused_where_it_would_count`.

**Cost.** A read that really ends there is refused too. Only `--min-baseq 0` is affected, and such reads are as a rule secondary, which
the default flags leave out.

**Left.** With another `--min-baseq` no count depends on these reads. One that lies wholly on `N`s has lost its CIGAR, and the report
counts it as unmapped.

An independent check read the fix. It refuses nothing under the default `--min-baseq`, and no record that stores its length.
