# A file's reads without a group kept its old name

**Found by** a review of the fix for names.

**How it showed.** A file was dropped, and came back under another name with a sheet that named only its read group. A folder called its other reads after the old name, and a plain job after the new one.

**Cause.** The first sheet had settled those reads under the file's name, though no line named them.

**Fix.** They go by the new name, unless somebody's read groups have the old one.

**Test.** `reads_without_a_group_go_by_the_name_under_which_their_file_has_come_back`.
