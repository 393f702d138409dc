# A log beside a BAM file was called compressed

**Found by** an independent test of the clients.

**How it showed.** A folder was refused for a `S001.bam.stderr` with a colour code, or a `S001.bam.txt` in Latin-1. df2fab9d passed them over.

**Cause.** Such a name passed only with UTF-8 that has no control character.

**Fix.** It passes with any bytes but control characters, and the escape character is allowed too.

**Test.** `a_log_with_colours_or_in_latin_1_is_passed_over`.
