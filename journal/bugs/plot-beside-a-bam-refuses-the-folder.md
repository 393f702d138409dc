# A plot beside a BAM file had its folder refused

**Found by** an independent test of the last release's documented uses.

**How it showed.** `A.bam.jpg`, `A.bam.d4` or `A.bam.hdf5` was called compressed input.

**Cause.** Any binary `X.bam.EXT` may be reads in an unknown packing, and only ten extensions were known not to be.

**Fix.** Twenty more are known, of pictures, coverage and other programs' data. An unknown one is still refused, since to pass over it could leave out a sample.

**Test.** `a_file_is_judged_by_its_name_and_else_by_its_content`.

**Cost.** None.
