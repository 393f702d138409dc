# A background or an upper bound dropped the carrier of an indel

**Found by** a review of [the fix for an indel's spellings](filters-go-by-one-spelling.md), before it was released.

**How it showed.** A sound heterozygote passed `--min-depth`, and was missing once `--background` or a generous `--max-ac` was added.

**Cause.** The question about all spellings together applied every filter again, at the first spelling, where a sample's depth and `GQ` are others.

**Fix.** That question has only the upper bounds. It filters calls only for `--de-novo`, which needs the family's calls there.

**Test.** `a_background_or_a_bound_that_holds_drops_no_carrier_whose_own_call_passes`, in `end_to_end/analysts/`.
