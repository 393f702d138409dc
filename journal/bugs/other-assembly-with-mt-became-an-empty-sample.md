# A file of another assembly that shared `MT` became an empty sample

**Found by** a review of [the fix for accessions](accessions-became-an-empty-sample.md).

**How it showed.** A file that says `NC_000001.10` for `chr1` had no depth but on `MT`, with status 0. That took `--skip-unknown`, or just `--regions`.

**Cause.** An unknown contig was known for one of the reference's only by its name or its length, and another assembly has neither.

**Fix.** A file is refused if the shared contigs are under a third of both its header and the reference. A job whose regions all lie on shared contigs lacks nothing, and passes. So does a reference of one chromosome.

**Test.** `a_file_of_another_assembly_that_shares_only_mt_does_not_become_an_empty_sample`, in `end_to_end/untidy/`.
