# A folder listed a counted file as set aside

An independent test of the nightly recipe found it. A counted file was sent again, cut short. `add` succeeded and listed its name, and whoever dropped that name to clear the list lost the sample.

Only a bad file with the stored hash failed the `add`. Now any does whose name the cohort has counted, as the guide says, and no list has a counted name.
An update also applies the cluster's rule: it makes no version in which the sample of a bad file has lost another.

`a_folder_never_lists_a_counted_file_as_set_aside` and `a_folder_makes_no_version_in_which_a_bad_files_sample_has_lost_another` show it.
