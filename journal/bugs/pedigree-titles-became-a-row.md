# A pedigree's titles were read as a PED row

An independent test of questions found it. With `proband_id,father_id,mother_id,family_id`, all columns shifted by one, and `--de-novo` listed a father's alleles as new. With one unknown title, such as `mum`, that parent vanished.

Titles were seen only if the sample's was known, and any four cells passed for PED. Now a first line of words is refused if one of them is the title of a column that PED has elsewhere. A table that lacks a parent's column is refused if it has any title that might stand for it.

`no_column_of_a_pedigree_shifts_or_vanishes` shows it.
