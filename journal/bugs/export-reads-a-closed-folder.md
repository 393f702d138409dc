# An analyst could export a folder that was closed to her

An independent test of rights unshared a folder that an analyst had adopted. Her jobs were refused, but her export had every pileup.

Fetching a batch counted as an edit, and closed folders are checked for reads. It is now both, and an export asks before it writes anything.

`an_analyst_cannot_export_a_folder_that_is_closed_to_her` shows it. `no_kind_of_request_hands_out_data_of_a_folder_that_is_closed` does not compile until a new request is classified.
