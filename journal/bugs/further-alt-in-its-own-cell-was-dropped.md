# A further ALT in a cell of its own was dropped

An independent review of the [fix for lists of alleles](lists-of-alleles-lost-entries.md) found it. `c:100:A:G, C` and `c:100:A:G;C` lost the carriers of `C`, with status 0. So did `c:200:A:G,C,benign` below a line with one `ALT`.

The sign was taken for the table's separator, and the base for an annotation. A single base right after an allele is now refused, unless it is that allele's own `REF` or `ALT`, as an effect allele is.

`a_further_alt_in_a_cell_of_its_own_is_not_dropped` shows it. A longer word there is still an annotation, since genes have names like `GAA`.
