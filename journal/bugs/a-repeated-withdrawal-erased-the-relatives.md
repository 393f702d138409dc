# A repeated withdrawal erased her relatives' pileups

**Found by** an independent test of the operator's tools.

**How it showed.** A file that she shared came after her withdrawal, and was counted and archived. When the withdrawal was repeated, nights failed for lack of that file.

**Cause.** The repeat marked the file. A carve that finds no label of hers keeps nothing, since she may be there under another name.

**Fix.** The catalog knows whether a member has only the labels of its header. If so, a carve keeps them.
That does not help a second store that knows her by another name than the sheet does. Its job has no sheet, so it can neither tell which label is hers nor write a note that a job with the sheet accepts. That is a known issue.

**Test.** `a_repeated_withdrawal_spares_the_others_in_a_file_that_came_after_it`.
