# Only a part of a prefix on S3 was read

**How it showed.** An independent test of input had a store cut its listing short, or answer with an error under status 200. It also gave a prefix an object of the same name, and a local folder `s3:`. Each job counted too little.

**Cause.** S3's library takes any page without a continuation token for the last. The client stopped at an object of the given name, and asked the file system before it had seen that the name was a URL. It also took any error in looking for `_SUCCESS` for its absence.

**Fix.** Each page must be a listing, and must have a token if it is truncated. A name that is both an object and a prefix is refused. Neither a URL nor `data:NAME` is ever a path. Only a refusal excuses the look at a marker.

**Test.** `a_listing_that_may_be_cut_short_is_not_believed`, `a_name_that_is_both_an_object_and_a_prefix_is_refused` and `an_output_with_a_hidden_file_is_whole_and_no_local_folder_stands_for_its_prefix`.

**Cost.** One more request for each object that is named. A store without ListObjectsV2 serves only prefixes of one page.

**Left.** A user who may read an object but not list below it gets that object. So it is on a store that lists nothing.
