# Two files whose names end alike could not be exported

An independent test of limits found it, with `x.sam` and `rerun/x.sam`. Every export failed, and left a cohort of which no version could be made.

The folder wrote its record as a sheet again, and the job matched that by the ends of paths, as it does a user's. A folder's job now gives each file just its own names.

`files_whose_names_end_alike_are_exported_and_imported` shows it.
