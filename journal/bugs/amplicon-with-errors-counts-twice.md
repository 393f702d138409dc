# A shared amplicon counted twice once its reads had errors

**Found by** an independent review of [the refusal of shared amplicons](four-more-copies-count-twice.md).

**How it showed.** Two files shared one of their three amplicons, and a fifth of the reads had an error. It counted twice in 7 of 12 panels.

**Cause.** Sampled contents were weighed by their reads. If the sample had another amplicon's content without errors, that one outweighed all the sampled contents of the shared amplicon.

**Fix.** Shared reads at one position are also an amplicon if they have at least 8 contents, and a sixteenth of the smaller sample's.

**Test.** `a_shared_amplicon_is_found_though_some_reads_have_errors`.

**Cost.** More files are refused that were cut by a region which ends inside an amplicon.
