# A withdrawn person's later lane was counted under another of her names

An independent test of cohorts found it twice. A top-up came with the laboratory's name in its header, after her line had left the sheet. Or the sheet gave it the name of her renamed column.

Only the withdrawn name was kept out, and a column's name was recorded nowhere. Each lane now keeps hashes of its other names, and those of withdrawn reads are reserved. See [one table names the reads](../one-table-names-the-reads.md).

`a_later_lane_with_a_withdrawn_persons_header_waits_for_a_line` and `the_names_of_a_withdrawn_persons_columns_are_reserved_until_a_relabel_gives_them_away` show it, and the random histories demand the refusal.
