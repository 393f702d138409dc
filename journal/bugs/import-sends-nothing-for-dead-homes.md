# An import sent nothing for ranges whose homes were dead

An independent test of exports and imports destroyed the three homes of a range. The import exited with 0 and sent nothing, and the next night failed for its archived files.

A member counted as present while a worker on the roster was known to have had it. An import now sends every member that no worker which is up can supply.

`an_import_brings_back_what_only_dead_workers_on_the_roster_had` shows it.
