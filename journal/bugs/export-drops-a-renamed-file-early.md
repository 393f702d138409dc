# An export lost a renamed file until the next night

A review of exports renamed a file in the data set, and exported before the next night. The export dropped the old name, and had no counts for the new one.

The old name now stays until the new one can be exported.

`a_renamed_file_stays_in_the_export_until_its_new_name_has_counts` shows it.
