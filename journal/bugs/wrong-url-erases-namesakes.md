# A refused import erased namesakes in both studies

An independent test of exports and imports gave one study's folder to another's data set. Both numbered their samples alike. Each side lost the people whose names the other had withdrawn, and then the command was refused. One shared control did the same to an export.

Withdrawals were exchanged by name, before any check. Now [only lanes may erase](../only-lanes-may-erase.md), and only between a data set and its own cohort does anything precede the checks.

`a_wrong_url_erases_no_namesake_and_pools_none_though_the_studies_share_a_control` and `a_namesake_in_a_data_sets_own_export_is_not_erased` show it.
