# An upload beside an adopted file could not be read back

**Found by** an independent check of clients' requests against the promises.

**How it showed.** `data get` refused the whole data set, and said to copy the files from the workers, where an upload is only blocks. With the file's name it said that there is no such adopted file.

**Cause.** Names were taken only for stand-ins.

**Fix.** They may name uploads too, and the refusal of the whole data set says so.

**Test.** `an_upload_beside_an_adopted_file_is_read_back_by_its_name`.
