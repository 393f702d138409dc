# `--overwrite` still replaced some earlier outputs that were in use

**How it showed.** An independent check of the marks found four ways. An earlier output was replaced by `wait` although
the job had it as `--sites`, by `fetch` although it was one of many folders that the job had read, and by any command
although another user had adopted it. A delivered file that was edited in place to the same length kept its mark.

**Cause.** The leader knew no paths of options, kept 4 KiB of those of inputs, and told only of data sets that the caller
may see. The mark covered only a file's name and length.

**Fix.** Only marked files can be replaced, and the client can tell them when it submits. So it sends one for each such
folder, of inputs and options alike, and the output keeps them all. The client names its destination when it asks, and the leader
says if anyone has adopted a file there. The mark also covers the first and last 64 KiB.

**Test.** `a_later_delivery_spares_a_file_among_the_options_and_each_of_many_inputs`,
`overwrite_spares_an_output_that_another_user_has_adopted_and_names_nothing_of_hers`,
`overwrite_replaces_nothing_but_what_sluice_delivered` and `overwrite_works_night_after_night_without_extended_attributes`.

**Cost.** A job has a new field, which counts towards the quota. An analyst can test a guess at a folder in which someone has
adopted files. [An edit in the middle of a file](overwrite-replaces-an-edited-file.md) and
[three more kinds of input](overwrite-misses-input-under-other-names.md) were covered later.
