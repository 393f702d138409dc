# A repeated upload brought back a removed data set

**Found by.** An independent test of the promise that requests with one token are one request.

**How it showed.** `data put --token T`, `data rm` and the first command again stored the data set a second time. `data adopt` did the same.

**Cause.** The token that made a data set was kept only in that data set's entry.

**Fix.** A removal keeps a hash of the name and the token, in a ledger like that of the edits. The leader refuses the repeat before anything is sent, and the log refuses it too, for a
repeat that was already under way. It is refused and not confirmed, since a user may delete her files after a confirmation.

**Test.** `a_token_does_not_bring_back_the_data_set_that_it_made`.

**Cost.** A script that removes a data set and makes it again needs a new token. Removals before version 7 have left no record.
