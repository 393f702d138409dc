# Men of a kit without Y were called aneuploid beside men of a kit with Y

**Found by** a review of the checks of sexes.

**How it showed.** In a cohort of two kits, every man of the kit that misses Y had "one X and no Y".

**Cause.** The men who have most reads on Y were taken to show that everybody's reads would have reached it.

**Fix.** If at least three samples with one X lack Y, and more than one in a hundred, the kit is the likelier cause. They get no sex, and only those given as women are flagged.
Fewer such men cannot be told from women with one X, and are still flagged.

**Test.** `men_of_a_kit_without_y_are_not_aneuploid_beside_men_of_a_kit_with_y`, in `end_to_end/analysts/`.
