# Three failures that the years left without a cause

**Found by** `make test-years`, in rare runs of version 7. The runs' seeds and folders were not kept, and a seed does not fix a run's timing, so none of them can be repeated.
All that remains is one row of the known issues for each, from 6ffd4820, f7dcf6b4 and 92bdbecc. [The model test](../catalog-model.md) has since found a cause for the first two. Each fits
its row, but nothing proves that it was the cause of those very runs.

## An expired version of `--samples` was not restored

**How it showed.** The version expired just as its store erased somebody whom it never had. A restore then did not bring it back. That was seen once.

**Cause.** A job on a store logged the ids of its blobs together with all members that it might read. Only its review found out which of them `--samples` had chosen, and the commit
added those to the logged ones instead of replacing them. So the summaries of one sample counted as made of the whole cohort. Once they were in the trash, the erasure of any file unlinked them.
The timing did not matter: the erasure could come at any time in those seven days. On a cluster of 9f91f8c7 the same steps left the restored version with no copy, and without the dropped file it came back whole.

**Test.** `an_expired_subset_outlasts_the_erasure_of_a_file_that_it_never_had`, which has six steps.

## Blobs with a withdrawn name stayed in the trash

**How it showed.** A person was withdrawn on a cluster that had gone through several restores. That was seen more than once.

**Cause.** An erasure went by the ids that the log had noted for each member. A restore takes the log back, but not the trash. Whatever the lost history had made and then given up, such as
an expired version or a merged batch, lay in the trash under ids that no log had any more. One restore is enough.

**Test.** `what_a_lost_history_has_put_into_the_trash_is_erased`, which has seven steps.

## Nights were refused for equal reads

**How it showed.** A file of a cohort store was replaced, and a sample sheet renamed it. The following nights were refused, since two files were said to have the same reads. Those files had different lanes. That was seen in one run.

**Cause.** It is not known. The model's files have no reads, and the comparison is not the catalog's, so the model cannot show it.
