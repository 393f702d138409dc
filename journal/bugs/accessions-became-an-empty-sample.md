# A file with accessions for contigs became an empty sample

An independent review of the check of each file's contigs found it. Under `--skip-unknown`, a file that says `NC_000001.11` for `chr1`, and shares only `MT` with the reference, had no depth anywhere else, with status 0.

Only names showed that an unknown contig was one of the reference's. A length that just one of those has now shows it too.

`a_file_with_accessions_for_contigs_does_not_become_an_empty_sample` shows it. Accessions of another assembly have other lengths, and still pass beside a shared contig.
