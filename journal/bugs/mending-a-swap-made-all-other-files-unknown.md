# Mending one swap made all other files unknown

Trying the manual's pages found it. After a relabel with only the two swapped lines, the next withdrawal was refused for every other file.

Any relabel marked the data set as one that goes by a sheet, in which a header proves nothing. Now only one that names all files does.

`mending_one_swap_leaves_the_other_files_to_their_headers` shows it.
