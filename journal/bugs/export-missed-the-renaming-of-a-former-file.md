# An export missed the renaming of a file that had left

The random histories of exports found it. A first sheet renamed the sample of a dropped file. The export kept the old name, so a namesake's withdrawal barred that file on both sides.

An export took in only the former files that it did not know. It now follows the renaming of the others too.

`a_dropped_file_follows_a_first_sheet_though_its_old_name_is_withdrawn_beside_an_export` shows it.
