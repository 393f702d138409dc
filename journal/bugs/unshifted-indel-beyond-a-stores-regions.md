# A question misses an indel that reads show beyond a store's regions

**Found by** an independent review of [the refusal of unshifted reads](unshifted-reads-give-zeros.md).

**How it showed.** A store was made with `--only-sites`. A site's repeat crossed into the next window, where all 20 of a sample's reads showed the deletion. `fetch --alleles` counted them for the reference.

**Cause.** By a reading of the code, `check_spellings` takes a store's silence for a lack of reads, even in a window that no region touches.

**Not fixed.** No fix has been tried. The question could be refused if another spelling lies in such a window.

**Test.** The expected failure `store-question-misses-an-unshifted-indel-in-the-next-window`.
