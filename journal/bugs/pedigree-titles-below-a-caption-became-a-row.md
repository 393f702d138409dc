# A pedigree's titles still became a row below a caption

An independent review of the [earlier fix](pedigree-titles-became-a-row.md) found it. Titles such as `kid,father_id,mother_id,family_id` shifted the columns if a caption stood above them, or if another title was empty or a number. A warning only named a missing child.

Only a first line of nothing but words was doubted. Now any line is refused that has two titles out of their places among its first four cells.

`titles_of_a_pedigree_are_no_row_below_a_caption_or_beside_odd_ones` shows it.
