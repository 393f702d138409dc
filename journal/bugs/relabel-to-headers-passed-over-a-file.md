# A relabel to the headers passed over a file

A review found this before any release. `cohort relabel --headers` succeeded, but a file with over 4,096 read groups kept the name from its sheet. After a swap, that pooled two persons.

The table has no names from such a header, so its lanes stayed as they were, and the columns now go by the table.

The relabel is refused, and asks for a sheet. `a_folder_refuses_to_go_back_to_a_header_that_it_has_not_recorded` shows it.
