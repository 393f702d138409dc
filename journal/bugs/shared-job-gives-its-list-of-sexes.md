# A shared job gives its whole list of sexes

**Found by** a review of [the fix for shared options](shared-job-names-its-input.md).

**How it showed.** A reader of a job asked the Rust library for its options. They had all of `--sexes`, with people who were not in the job.

**Cause.** The options for readers lost only the sexes of those whom `--samples` had left out.

**Fix.** They have no sexes. The output has those of its own samples. A store's summaries keep the whole list, but no request hands out a store's blobs.

This is still open for the jobs of earlier releases, which have no options for readers. A reader needs the options to learn the output's format, and only the job's own code can take a sheet out of them. The leader has neither that code nor the options that are attached.

**Tests.** `a_share_of_a_job_does_not_give_its_list_of_sexes`. `a_share_of_an_earlier_releases_job_does_not_give_its_sheet` is expected to fail.
