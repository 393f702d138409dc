# A filtered copy of an amplicon counted twice

**Found by** an independent test of the counts and questions.

**How it showed.** One deep amplicon with flat qualities and no read group lay beside its `samtools view -q 30` copy. The person got two columns, and `INFO/DP` counted four fifths of the reads twice.

**Cause.** Each file was named after itself, and equal names counted only within one sample, even those that a sequencer had given. The rule for equal contents needs many that occur once in both files.

**Fix.** A sequencer's names also count if all of the smaller file's sampled reads are in the larger. Without that condition, simulated people with the same names and places would be refused.

**Test.** `a_filtered_copy_of_an_amplicon_is_refused_without_qualities_and_read_groups`.

**Cost.** None that we know of. It needs neither file, so it also holds beside an archived one.
