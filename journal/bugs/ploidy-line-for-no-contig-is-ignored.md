# A line of ploidy for a contig that the reference lacks was ignored

**Found by** an independent test of tables as people save them.

**How it showed.** With `X` for `chrX` in one line, men were diploid on X. The human presets missed a mitochondrion named `chrMT` or `M` in the same way.

**Cause.** A table passed if any one of its contigs was known.

**Fix.** Each line must apply, or repeat one that does in another spelling. `--allow-unused-lines` excuses a place or a sex that the job lacks, but not a contig that the reference spells otherwise. The presets take the reference's own spelling too. They add it only where it differs, so other stores keep their keys.

**Test.** `a_line_that_is_not_applied_is_refused_by_its_number` and `the_human_mitochondrion_is_haploid_by_any_of_its_names`.

**Cost.** A table that serves several references may need the flag.
