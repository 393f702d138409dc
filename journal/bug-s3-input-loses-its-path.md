# On one machine an object on S3 lost its path

**How it showed.** A sheet's line for `run8/lane1.sam` was applied on a cluster and missed on one machine, which merged two
samples.

**Cause.** The job was given the path of the local copy, which keeps only the last step of the name.

**Fix.** `run_locally_as` takes a name beside each path, and a copy is named by its URL. Errors and `$SLUICE_INPUT` get that
name too.

**Test.** `an_object_has_its_whole_name_on_one_machine_too`.

**Cost.** None.
