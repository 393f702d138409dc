# A file of which only stand-ins were left could not be got back

**Found by** an independent test of the promises about copies.

**How it showed.** Jobs read the file, but `data get` said to copy it from workers that no longer had it.

**Cause.** A download is allowed by its blobs' data sets, and a stand-in is part of none.

**Fix.** `data get NAME FILE...` fetches the stand-ins of the named files. The leader allows that to whoever may read a data set with that very file, while its owner may read the folder.

**Test.** `a_file_of_which_only_stand_ins_are_left_is_got_back_by_those_who_may_read_it`.

**Cost.** Each file is a request, and an entry of the audit log.

**Left.** The client takes a stand-in's id from the file's hash, so it cannot name one that version 6 made.
