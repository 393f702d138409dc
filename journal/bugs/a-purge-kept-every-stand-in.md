# A purge kept every stand-in for the sake of one file

**Found by** a review of [the fix for lazily adopted files](a-purge-deleted-the-stand-ins-of-a-lazy-file.md).

**How it showed.** While one file had neither a hash nor a copy, a purge deleted no stand-in, whoever's it was.

**Cause.** The leader knew nothing of a stand-in that was set aside but its id.

**Fix.** It asks a holder for the length, and spares only those that are as long as such a file, or whose length it has not learnt. One that lies only in a trash is among those, and expires.

**Test.** `a_purge_spares_only_the_stand_ins_that_are_as_long_as_a_file_without_hash_or_copy`.

**Cost.** One question for each such blob in each term.
