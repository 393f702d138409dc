# A single man whose kit lacks Y was called aneuploid

**Found by** a review of [the fix for many such men](men-of-a-kit-without-y-are-aneuploid.md).

**How it showed.** Beside men with reads on Y, one or two without any had "one X and no Y".

**Cause.** Their being few was taken for evidence. But such a man gives the same reads as a woman with one X.

**Fix.** Only a sample that is given as a woman is flagged. Any other gets no sex, and a sentence in `FINDINGS`. The rule about their number is gone.

**Cost.** Without `--sexes`, a woman with one X gets that sentence and no flag.

**Test.** `a_single_man_whose_kit_lacks_y_is_not_aneuploid`, in `end_to_end/analysts/`. `sexes_are_told_however_well_x_and_y_are_captured` expected the flag for such a sample without a given sex. It now gives her as a woman, and expects the same flags.
