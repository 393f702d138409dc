# An import after a restore stopped all nights of its data set

**Found by** an independent test of backup and restore.

**How it showed.** A file with two samples came after the backup, and one of them was withdrawn. After the restore, the import of the newest export failed. Every night was then refused, for a withdrawal "of an earlier release", and no advice helped.

**Cause.** The workers remember her read group, so the restored table had a lane for it. A cohort takes that group out of the file's header. The imported header then replaced the lanes, and left her without a place.

**Fix.** The import gives her the lanes that the export's own table has for her (`Persons::place_as_told`). A log of version 8 replays as before.

**Test.** `an_import_brings_back_a_shared_file_that_a_restore_has_lost_with_its_withdrawal`.
