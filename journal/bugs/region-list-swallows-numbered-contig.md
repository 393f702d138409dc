# A numbered contig was read as digits of a position

**How it showed.** `--regions 1:1-5,100` meant `1:1-5100` though a contig was named `100`.

**Cause.** A comma before three digits was always taken to group them.

**Fix.** If both readings are valid the list is refused, in `run` and `fetch`. So is an argument of `run` that is both a file
and a region, and a `--samples` that is both a sample and a list of them. A BED line on a contig named `track` is no longer
passed over.

**Test.** `a_region_that_can_be_read_in_two_ways_is_refused` and `a_name_that_can_be_read_in_two_ways_is_refused`.

**Attacked.** An independent check named contigs `1`, `000`, `100` and `200`. `1:1,100`, `1:1-2,000` and `1:1-5,100,200` were refused as ambiguous.
`1:1-5,100:1-5`, `1:1,100-2,000`, `1:1-5,300`, `1:1-5,{100}` and `100,200` have one valid reading each, and gave its rows.

**Cost.** Such lists need braces.
