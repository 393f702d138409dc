# The old targets of some links still counted

**Found by** an independent review of [the fix for links](night-counts-the-old-target-of-a-link.md).

**How it showed.** A link was pointed at other content, and the next night counted the old content with status 0. This happens if the night uses no cohort store, if the link is the adopted folder itself, or if an earlier release has adopted it.

**Cause.** Without a store, `RewriteCheck::meet_holders` asks only about files that have stand-ins. In the other two cases the catalog has only the path to which the link led.

**Fix.** Every job asks about the links of its files before it begins. A copy's link is now the whole path as it was given, so it covers the folder too.

Earlier releases recorded no link, but their audit log has each folder that was adopted. A copy that lies in none of those was reached by a link, so its name is looked up in them.
The job fails if one has other content there, and none has the same.

**Test.** `every_job_notices_a_file_or_a_folder_that_was_pointed_elsewhere` and `so_it_does_if_an_earlier_release_has_not_recorded_the_link`.

**Cost.** A second path in the catalog for each copy below a linked folder, and one look at it for each job. A new target with the old length is hashed once for each start of its worker.

**Since then.** That search missed a link if the audit log had dropped its adoption, or if there were over 16 folders. It is gone, with its test. Such links are now [unknown, and jobs are refused](../converting-once.md#what-was-not-recorded) until the owner has settled them.
