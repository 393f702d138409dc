# A file that was once set aside was in no changes

An independent test of bad files found it. A damaged file was restored in place, and the last output was removed. The next night counted the sample and did not list her.
With all outputs kept, her later withdrawal could be missed too.

Two jobs over the same files were taken to have the same samples, though one had set a file aside. They must now have set the same files aside as well.

`a_restored_file_is_in_the_next_changes_though_the_last_output_is_gone` and `a_sample_that_only_a_later_delivery_has_counted_is_withdrawn` show it.
