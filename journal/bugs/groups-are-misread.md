# Tables of groups were misread

**Found by** an independent test of tables as people save them.

**How it showed.** `EUR,CASE` became one group, so `AC_EUR` lacked her. A group in another alphabet became `AC____`, and Python's NaN the group `nan`. The order `group,sample` and empty cells were refused with misleading messages.

**Cause.** A cell was taken for one name, whatever it had. Any two cells passed for a row, and so never for titles.

**Fix.** Commas separate groups. A cell that may or may not be a list, a mark of a missing value, and a name of which no letter would be left are refused. So is a table that both lacks a sample and names an unknown one, also if only some samples are asked for. A line that names two columns has titles. Python writes an empty cell for a missing value.

**Test.** `a_table_of_groups_or_sexes_is_applied_as_it_was_meant_or_refused`.

**Cost.** A group `NA` must be renamed.
