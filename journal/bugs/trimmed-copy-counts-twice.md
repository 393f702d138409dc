# A trimmed copy counted twice

**Found by** an independent test of the comparison of reads.

**How it showed.** A job succeeded with doubled counts over a file and a copy in which every read was cropped. So it did with a copy that had other names and qualities, with one that had flat qualities and another sample's name, and with two files that shared one of many amplicons.

**Cause.** Reads were sampled only by their place and bases, which trimming changes. The other three were sampled, but excused as sound input.

**Fix.** A few reads are also sampled by name, and the excuses are narrower. [The design](../same-reads-twice.md#trimmed-copies-and-three-other-disguises) has the rules, and what is left.

**Test.** `a_trimmed_copy_is_refused` and the five tests after it in `shared_reads.rs`, and `the_same_reads_are_refused_in_any_form_and_other_reads_are_not` for `kmers`.

**Cost.** A file's sample has 24 more reads, and 7 more bytes for each. Each split hashes the names of the reads in its first stretch, and `kmers` hashes all names.
On 100 MB of BAM, three alternating runs of a lightly optimized build took 0.68 to 0.70 s of CPU before and 0.64 to 0.69 s after, on a busy machine. CRAM and deep amplicons were not timed.
