# Damaged copies of a stand-in were not joined

**Found by** an independent test of the promises about copies.

**How it showed.** Each of the two last copies had one bad chunk, and the file could not be read.

**Cause.** Joins took only blobs of the catalog, and stand-ins were owned by a flow.

**Fix.** A stand-in is a blob of the catalog.

**Test.** `damaged_copies_of_a_stand_in_are_joined`.

**Cost.** None.
