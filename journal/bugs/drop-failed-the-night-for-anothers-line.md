# Dropping a file failed the night for another file's line

The random histories of raw sheets found it. One file had the line `S1.sam`, and another `run1/S1.sam`. Once the second was withdrawn, a cluster refused the first line as one that a dropped file may have had, and a folder went on.

That check keeps a new file from taking over an old line. It now spares a line that only repeats what is recorded of its file.

`a_recorded_line_stays_good_when_a_file_of_the_same_short_name_is_dropped` shows it.
