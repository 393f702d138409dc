# A relabel applied half of a swap

An independent test of cohorts found it. One line had more of its path than the file's name in the cohort. `add` took it, and `relabel` passed over it, so two persons became one sample.

A relabel had none of a job's checks of its sheet, on a cluster either. It now has them all, and refuses such a line.

`a_relabel_applies_all_of_a_sheet_or_none` shows it.
