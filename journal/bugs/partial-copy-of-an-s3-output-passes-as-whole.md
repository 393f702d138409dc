# A partial copy of an output on S3 passed as whole, and a whole output was refused

**How it showed.** An independent test of input stopped the copy of an output half-way, over the previous night's. A job counted the mixture. An output with a hidden file was refused for lacking it.

**Cause.** `_SUCCESS` had only hashes of names and ETags. A copy has other ETags, so its objects were merely counted, without the hidden ones.

**Fix.** `_SUCCESS` also has the name of each object, and the lengths and hashes of its pieces. An object whose ETag shows nothing is read. A further object that would pass for a part is refused.

**Test.** `a_copy_of_an_output_is_read_only_if_it_is_shown_to_be_whole` and `an_output_with_a_hidden_file_is_whole_and_no_local_folder_stands_for_its_prefix`.

**Cost.** The client reads the large objects of a copy before it submits a job. Such a copy of an earlier release's output is refused until its `_SUCCESS` is removed.
