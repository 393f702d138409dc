# A repeated `init` undid a corrected sex

An independent test of the clients found it. After `add --sexes` had corrected a sample, the original `init` line said that nothing was to do, and put the wrong sex back. A woman's calls were haploid again.

`init` recorded its sexes whatever it found. Its list may be the stale one or the correction, so one that contradicts the cohort is now refused, before anything is written.

`a_repeated_init_does_not_undo_a_corrected_sex` shows it.

After a readmission the cohort has no sex for that sample, and cannot tell whether the erased one was a correction. The refusal says so.
