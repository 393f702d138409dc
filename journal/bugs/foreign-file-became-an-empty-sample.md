# A file of another assembly became a sample without depth

An independent test of questions found two ways, both with status 0. In a panel's job, a file of the older assembly had its reads outside the regions, so none was compared with the reference. With `--skip-unknown`, a file that said `1` for `chr1` had all of its reads passed over. `cohort add` confirmed either file, which its owner may then delete.

A contig was checked only when a read on it counted. Now each file's header is checked once. A contig with regions must have the reference's length and `M5`. Under `--skip-unknown`, the file must share some contigs with the reference, and more of them than it spells otherwise. One contig with another name, such as `MT`, can still be skipped.

`a_foreign_file_does_not_become_an_empty_sample` shows it.

The same test found that a job lost its warning of skipped reads if it took only a share of kept pileups, since their counters are of whole files. It now warns without a number. That test's own script counted a file that is now refused, so `a_job_that_takes_a_share_of_kept_pileups_warns_too` replaces it, with reads on decoys.

A store keeps the empty samples that version 8 has counted, since their notes do not have the lengths. `--coverage` shows them.
