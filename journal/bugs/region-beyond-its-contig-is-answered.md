# A region beyond its contig had no carriers

**Found by** an independent test of tables as people save them.

**How it showed.** `fetch --carriers` printed nobody, with status 0 and a warning. `run --regions` did not even warn.

**Cause.** Only files, and only for `run` and `--coverage`, were checked.

**Fix.** Both commands refuse such a region from any source, by one function.

**Test.** `a_region_on_the_command_line_must_begin_within_its_contig`, and `an_allele_without_a_row_is_counted_from_the_store_for_those_who_may_read_the_data_set`.

**Cost.** A script that tiles a contig must stop at its end.
