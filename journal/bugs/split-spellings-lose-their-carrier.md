# A filter lost a carrier whose reads were split between an indel's spellings

**Found by** a review of [the fix for an indel's spellings](filters-go-by-one-spelling.md).

**How it showed.** She had a deletion in 20 of 40 reads, in two rows, and `--carriers --min-fraction 0.35` missed her. So could `--min-gq` and `--min-ac`. And `--de-novo` dropped an indel if the family's depth failed only at its first spelling.

**Cause.** Only lines that had passed in their own row were judged again, and always at the first spelling.

**Fix.** The holders also send the lines that may only lack reads, and [each row is judged with the others' reads](../spellings-of-an-indel.md#carriers-of-an-indel-that-is-not-listed). No count has moved.

**Test.** `a_carrier_whose_reads_are_split_between_spellings_passes_by_all_of_them` and `a_new_indel_is_found_at_any_spelling_where_the_family_has_the_depth`, in `end_to_end/analysts/`.
