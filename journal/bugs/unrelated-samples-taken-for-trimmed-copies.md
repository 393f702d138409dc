# Unrelated samples were taken for trimmed copies

**Found by** an independent review of [the search for trimmed copies](trimmed-copy-counts-twice.md).

**How it showed.** `kmers` refused two samples of one small genome as the same reads, and `variants` refused a plate of 48 amplicon samples with binned qualities. Both had reads of several lengths. The review also found that a copy counted twice if clipping moved its first amplicon over a multiple of 512.

**Cause.** Three equal *cores* were taken for proof, whatever the reads' names. But a core of bases is in every sample of that genome, and 16 binned qualities have few patterns. The clipped copy was never compared, since files were paired by name and stretch.

**Fix.** A core counts only if the names agree too, and three must. A sequencer's or an archive's name pairs two files in any stretch. We did not try to trust cores of many levels without the names, since a simulator may draw its qualities from a pool.

**Test.** `two_samples_of_one_genome_pass_though_their_reads_have_many_lengths`, `a_plate_passes_though_runs_of_its_binned_qualities_agree` and `a_sequencers_names_show_a_copy_that_is_trimmed_into_the_next_stretch`.

**Cost.** A copy whose reads are all both trimmed and renamed counts twice again. One whose numbered reads move into the next stretch still does. [The sketch](../same-reads-twice.md#suspects) has since ended both.
