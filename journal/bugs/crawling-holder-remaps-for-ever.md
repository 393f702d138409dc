# A living link of 40 kbit/s looked dead

**How it showed.** The only holder of a file had such a link. The job mapped its input again and again, without a word.

**Cause.** Progress counted only whole records of 16 kB, and 1.5 s without one was a stall. Three stalls made the worker unreachable.

**Fix.** A receiver reports part of a record too. If a try breaks all the same, it [is resumed](a-pause-in-writing-breaks-transfers.md),
and begins with records of 1 kB so that even a short try keeps something. After a try that crawled the ends have 6 s to connect, since
the port's queue must empty first.

**Tests.** `part_of_a_record_counts_as_progress`, and `a_job_ends_though_the_only_holder_of_its_input_has_a_crawling_link` in the lab.

**Attacked.** An independent check gave the only holder of 100 kB a link of 24 kbit/s, and restarted the leader 12 s into the job. The job gave the
right answer after 111 s.

**Cost.** A link that is cut within the first 64 kB of a transfer may take 9 s longer to be given up.
