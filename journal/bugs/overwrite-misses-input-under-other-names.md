# `--overwrite` replaced input that the leader did not recognize

**How it showed.** An earlier output was replaced although it was one of 31 prefixes on S3 that the delivered job had read, although another user's
unfinished job was reading it, or although another user had adopted it and the destination named it through a second mount.

**Cause.** An output kept only 4 KiB of its input's URLs. The leader left out the jobs that the caller may not see. Of data sets that she may not see
it compared only the paths, as text.

**Fix.** At the submission the client looks at one object of each prefix, and the output keeps all that have a mark, as it does for folders. The leader
considers every unfinished job, and the files that such a job still has from before an edit. The client sends the name, the length and the two times of
each file that it would delete, which are the same under every mount and in a container. A copy made by `cp -a` has all of these but the
`ctime`, which is later than its original's, so an adopted copy does not keep the original from being replaced. An upload that began before the commit asks
again before it publishes.

**Test.** `a_later_delivery_spares_each_of_many_input_prefixes`, `overwrite_spares_the_input_of_another_users_unfinished_job` and
`overwrite_knows_another_users_adopted_file_under_a_second_mount_and_tells_it_from_a_copy`.

**Cost.** One HEAD request for each prefix of a job's input, and a new field in `InputPaths`. An analyst can learn that some job reads a folder that she names. If the
attributes of an output are changed after such a copy was made and adopted, it is taken for the copy, and must be removed by hand.

**Left.** A job or an adoption that begins after the delivery has last asked is not seen, and a run without a cluster sees no job. It knows of an adoption
[by a note](local-overwrite-replaces-an-adopted-output.md).

An independent attempt to break the fix found that a second mount is recognized, but that [the leader was asked too early](overwrite-asks-about-input-too-early.md).
