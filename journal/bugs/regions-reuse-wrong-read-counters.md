# A job with regions reported the read counters of whole files

**How it showed.** The same command reported 787 reads, and 44,693 once the whole file's pileups were kept.

**Cause.** A kept run was narrowed to the regions, but its counters cannot be.

**Fix.** Such a run marks its accumulators, and a report that has any such mark has no counters.

**Test.** `kept::a_report_has_the_read_counters_of_one_machine_or_none`, and the plain model.

**Attacked.** An independent check ran nine jobs on two indexed BAM files after a job on the whole files. They had repeated and narrowed regions, a
whole contig, `--only-sites`, no regions, and `--reuse none`. Three built on a base. Every report had the counters of the same job on one machine.

**Cost.** Those reports have no counters. `--reuse none` gives them.
