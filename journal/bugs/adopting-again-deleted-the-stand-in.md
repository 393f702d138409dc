# Adopting a folder again deleted a stand-in

**Found by** an independent test of the promises about copies.

**How it showed.** A holder's disk was replaced, and the nightly adoption found one copy. The stand-in was deleted, and the next loss took the file.

**Cause.** A file was taken to need only as many copies as its latest listing had found.

**Fix.** An edit records the number that a file had, if it brings the same content with fewer.

**Test.** `a_copy_that_vanishes_unread_gets_a_stand_in_which_adopting_again_does_not_end`.

**Cost.** A new field in the catalog. To keep fewer copies on purpose, a user drops the file and adds it.
