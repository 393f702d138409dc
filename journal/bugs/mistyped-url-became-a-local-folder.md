# An export to `s3a://` stayed on the client's disk

An independent test of the clients found it. With `s3a://`, `gs://`, or the `s3:/` that Python's pathlib makes, an export, a cohort and `-o` all exited with 0 and repeated the URL. They had written a local folder, which went with the scratch disk.

Whatever did not begin with `s3://` was a relative path. A place to write to that begins like any other URL is now refused, and `./` chooses the folder.

`a_url_of_another_kind_does_not_become_a_local_folder` and `test_a_url_that_pathlib_has_mangled_is_refused` show it.
