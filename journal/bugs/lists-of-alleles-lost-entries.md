# A list of alleles lost entries with status 0

An independent test of questions found three ways in which `--alleles-file` left out carriers.

- If the first line was like `chr1:100:A:G,T`, its comma became the table's separator, and every second ALT of the file was dropped. Such a comma is now part of the word. A line with a further allele is refused, since that may be meant or be an annotation.
- Lines on a contig that the reference lacks, such as PLINK's `23`, gave only a warning. They are now refused without `--skip-unknown`, as regions are.
- An allele outside the counted regions or sites had no carriers. It is now refused without `--allow-partial`. Markers for `--kinship` and excluded alleles need no such check, since nobody reads their absence as a finding.

The tests in `analysts/lists.rs` show them. One line of `analysts/filters.rs` had expected the warning, and now gives `--skip-unknown`.
