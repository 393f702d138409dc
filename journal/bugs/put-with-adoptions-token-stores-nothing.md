# An upload with an adoption's token stored nothing

**How it showed.** `data put` with the name and the token of a `data adopt` of the same files exited 0, and stored no block.

**Cause.** A repeat was recognized by the names and the hashes of its files alone.

**Fix.** A repeated upload is confirmed only if its files are stored in blocks (`confirm_again` in `leader/tries.rs`). If an
upload and an adoption race with one token, the later is refused when it is applied.

**Test.** `an_upload_is_not_confirmed_by_the_token_of_an_adoption`.

**Attacked.** After a restore, an independent check ran `data put` with the token of a lazy adoption, and `data add`
with that of `data add --adopt`. Both were refused. An upload and an adoption then raced with one token, eight times.
One succeeded each time, and all seven confirmed uploads were read back after the adopted file was deleted.

**Cost.** None.
