# An allele in further columns was dropped

**Found by** a review of the lists of alleles.

**How it showed.** Of `chr1,100,A,G,C`, only `G` was looked up, so the carriers of `C` were missed with status 0.

**Cause.** Further cells were looked at only after an allele that is written as one word.

**Fix.** Every cell without a title is looked at, in all forms. A whole allele there is refused, and so are bases that could be another `ALT` of the row. So is a title such as `ALT2`.

**Cost.** A gene such as `GAA` after a `REF` of `G`, or an amino acid's letter, is refused until the table has titles.

**Test.** `an_allele_in_further_columns_is_not_dropped`, in `end_to_end/analysts/`.
