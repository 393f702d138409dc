# A question misses an indel that reads show beyond a store's regions

**Found by** an independent review of [the refusal of unshifted reads](unshifted-reads-give-zeros.md).

**How it showed.** A store was made with `--only-sites`. A site's repeat crossed into the next window, where all 20 of a sample's reads showed the deletion. `fetch --alleles` counted them for the reference.

**Cause.** `check_spellings` asked the store's sums, and took their silence for a lack of reads. There are no sums in a window that no region touches.

**Fix.** Spellings in such a window are counted from the pileups, which have all of each read that reaches into a region. Refusing them all was the first idea, but one of any few hundred indels crosses a border, so a long list
would never be answered. Pileups that are taken from an earlier job now keep the neighbouring windows too. Version 6 dropped those, so the question is refused if a sample's depth ends exactly at the border.

**Test.** `a_store_sees_the_reads_of_an_indel_in_a_window_beyond_its_regions`.

**Cost.** Such a question fetches every sample's counts for that repeat. It is refused without need if all of a sample's reads there end at the border.
