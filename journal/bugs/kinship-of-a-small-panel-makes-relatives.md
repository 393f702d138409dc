# Kinship made relatives of strangers on a gene panel

**Found by** an independent test of the questions.

**How it showed.** Among fewer than ten samples on a dozen genes, strangers were listed and true parents contradicted.

**Cause.** Linkage was measured only from the spread of many pairs. Below ten samples, all markers were taken to be independent.

**Fix.** It is also measured within each pair, from locus to locus.

**Test.** `strangers_who_share_a_few_genes_haplotypes_are_no_relatives`, in `end_to_end/analysts/`.
