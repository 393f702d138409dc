# Titles of which none was known shifted a pedigree's columns

**Found by** a review of [the last fix for such titles](pedigree-titles-below-a-caption-became-a-row.md).

**How it showed.** `offspring,sire,dam,family` was read as a line of a PED file, and so were the rows. A sound family was contradicted.

**Cause.** Titles were told only by a list of words.

**Fix.** The cohort's names now decide about lines that lack a PED file's sex and phenotype. A first line that names nobody whom the cohort or the other lines know is refused. So is a line whose family is a sample that the pedigree has nowhere else, which also finds such titles in a comment.

**Test.** `titles_of_a_pedigree_are_no_row_though_none_is_known`, in `end_to_end/analysts/`.
