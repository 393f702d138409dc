# A night with mostly new files failed on an archived one

**Found by** an independent record of clients' requests.

**How it showed.** It waited for a file that the store had, and failed.

**Cause.** A night passed the store over if that lacked over half of the bytes.

**Fix.** It does so only once holders have said that they have every stored file.

**Test.** `a_night_with_mostly_new_files_counts_an_archived_one`.
