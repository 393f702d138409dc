# The Snakemake examples left out reads

An independent test of the clients found two ways, both with status 0. The workflows chose files by their own suffixes, so they passed over CRAM, SAM and subfolders. And their markers did not name the cohort, so a trial night kept its files out of the real one for good.

The workflows kept a second record of what is counted. They now give Sluice the whole folder, which it counts or refuses. The markers belong to one cohort, and only save work.

`the_snakemake_examples_leave_out_no_reads_after_a_trial_or_for_their_format` shows it.
