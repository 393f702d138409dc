# Men were diploid on the X of NCBI's reference

**Found by** an independent test of what an analyst meets.

**How it showed.** `--ploidy GRCh38` gave status 0 on a reference whose X is `NC_000023.11`, and applied no rule by sex.

**Cause.** The fix for other spellings of the mitochondrion let one known contig pass the table.

**Fix.** The presets and `--sample-stats` know the accessions of X and Y. A preset is refused if there is no X, but a contig that is called 23 or has the length of a human X.

**Test.** `a_man_is_haploid_on_x_under_its_accession_and_an_x_under_another_name_is_refused`.
