# On one machine an object on S3 lost its path

**How it showed.** A sheet's line for `run8/lane1.sam` was applied on a cluster and missed on one machine, which merged two
samples.

**Cause.** The job was given the path of the local copy, which keeps only the last step of the name.

**Fix.** `run_locally_as` takes a name beside each path, and a copy is named by its URL. Errors and `$SLUICE_INPUT` get that
name too.

**Test.** `an_object_has_its_whole_name_on_one_machine_too`.

**Attacked.** An independent check served two objects of one last name from a stub of S3, one with a space in its folder's name, and gave them through
`--input-list`. A sheet that named one by its whole URL, and another that began with the bucket, gave two samples on one machine and on a cluster.
`$SLUICE_INPUT` was the URL on both.

**Cost.** None.
