# A withdrawal judged the outputs of version 7 by their names

**How it showed.** An independent test of the upgrade found it. After a relabel, `--outputs` removed the other person's `--samples` output, and neither removed nor listed the right one.

**Cause.** Where an output's lanes were not known exactly, its column names counted as proof either way.

**Fix.** They prove something only if the output named its reads as the table does now: by headers that nothing has overruled for that name, or by a sheet that is on record. Any other such output may hold the person.

**Test.** `the_names_of_an_old_subset_prove_nothing_once_they_are_corrected`.
