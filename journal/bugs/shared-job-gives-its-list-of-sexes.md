# A shared job gives its whole list of sexes

**Found by** a review of [the fix for shared options](shared-job-names-its-input.md).

**How it showed.** A reader of a job asked the Rust library for its options. They had all of `--sexes`, with people who were not in the job.

**Cause.** The options for readers lost only the sexes of those whom `--samples` had left out.

**Fix.** They have no sexes. The output has those of its own samples. A store's summaries keep the whole list, but no request hands out a store's blobs.

The jobs of earlier releases have no options for readers, and only the job's own code can make them. Their readers are now [refused until the owner repeats `share`](../converting-once.md#what-was-not-recorded), whose client has that code.

**Tests.** `a_share_of_a_job_does_not_give_its_list_of_sexes`, `a_share_of_an_earlier_releases_job_does_not_give_its_sheet` and `the_readers_of_an_old_job_are_refused_until_it_is_shared_again`.
