# A sample of unknown sex was called as a woman

**Found by** an independent test of tables as people save them.

**How it showed.** A man whom `--sexes` lacked, or whose PED line had 0, was diploid on X and had no genotype on Y.

**Cause.** Unlisted samples only got a warning, and 0 was read as `F`.

**Fix.** Where the ploidy goes by sex, such a job fails unless it has `--allow-unknown-sexes`. So does one without `--sexes`. A pedigree does not list those whose sex is unknown.

**Test.** `an_unknown_sex_is_taken_for_female_only_on_purpose`.

**Cost.** The samples are known only after the maps, so the job fails late.
