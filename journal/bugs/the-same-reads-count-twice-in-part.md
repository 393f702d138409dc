# The same reads counted twice unless two files agreed in all of them

**Found by** an independent test of the answers that `variants` and `kmers` give.

**How it showed.** Depths doubled with status 0 when a file lay beside its filtered, renamed or archival copy, its copy from `samtools calmd -e`, or one of its chromosomes. So they did beside a plate of 384 samples,
or a merge of 40 of 60 chunks. A sorted copy without read groups became a second person. `kmers` counted `reads.fastq` and `reads.fq.gz` both.

**Cause.** Only sums over whole files and read groups were compared, and only under one sample's name. The search for lanes that add up to a merged file passed when it ran out of steps. `kmers` compared bytes and names.

**Fix.** Mappers draw a sample of the reads, and the samples of all files are compared. The search is deleted. [The design](../same-reads-twice.md) has the rules, and what they cannot find.

**Tests.** `shared_reads` in `variants`, `read_sample` in `protocol`, `the_same_reads_are_refused_in_any_form_and_other_reads_are_not`, `a_part_of_a_file_is_refused_under_any_plan_and_on_a_later_night` and
`an_entry_of_version_6_is_read_and_compared_with_new_files`.

**Cost.** The design has the figures.
