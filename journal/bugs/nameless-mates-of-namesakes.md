# Mates without names were confused between two files of one name

**How it showed.** Two data sets each had an `s.cram` of one sample, written with `lossy_names`. `--count-mates-once` gave other depths than for the same two files by their paths.

**Cause.** We make up a name for such a pair from the file's name and the pair's place in it. The name of a data set's file need not be unique in a job.

**Fix.** The name also has a hash of the pair's container.

**Test.** `nameless_mates_in_two_files_of_one_name_are_not_taken_for_each_others`.

**Cost.** With that option each container is hashed once.
