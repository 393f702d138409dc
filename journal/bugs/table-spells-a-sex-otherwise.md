# A table's lines for a sex that no sample had were dropped

**How it showed.** A ploidy file had lines for `m` and for `F`, and `--sexes` said `M`. The man was called diploid, with status 0 and no warning.

**Cause.** A table may name any sexes. The warning that it overlooks males came only if it named neither `M` nor `F`.

**Fix.** A sex of the table that no sample has is refused if `--sexes` has it in another case. Any other such sex but `M` and `F` gets a warning,
since a table may be meant for other cohorts too.

**Test.** `a_sex_that_the_table_spells_in_another_case_is_refused`, and a new line in
`options_that_come_to_nothing_get_a_warning_also_when_the_output_is_printed`.

**Cost.** A table that means different sexes by `m` and `M` is refused if `--sexes` uses only `M`.

**An independent attempt** to break the fix found that it refused a table which gives each line in both spellings, although no line was dropped. Such a table is now
accepted, and the first test above shows it. The presets name only `M` and `F`, and samples' names are not compared with sexes, so neither can be refused by this rule.
