# A pooled output outlives a withdrawal

**How it showed.** An independent test of withdrawals found it. Her file was replaced after a pooled job had counted it, and `--outputs` left that output, with status 0.

**Cause.** Outputs were traced only by the files that she had at the withdrawal.

**Fix.** Each edit keeps the keys of the files that it takes out, with the hashes of the samples in their headers, and a withdrawal traces those too.

**Test.** `a_pooled_output_goes_with_her_though_her_file_was_replaced_or_dropped`.

**Cost.** The catalog keeps that for 10,000 files of each data set. If only a sheet made a dropped file hers, the output is still only said to perhaps hold her.
