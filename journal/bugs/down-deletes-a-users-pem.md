# `cluster down` deleted a user's `.pem` files

**How it showed.** A file that a user had put at `cluster/credentials/mine.pem` was gone after `cluster down`.

**Cause.** `down` took every name in that folder that ends in `.pem` for its own.

**Fix.** It deletes the authority's key and certificate, and the files of the holders in `issued.txt`. That list goes last, so that a `down` which was
interrupted can be repeated. If the list cannot be read, the folder is left as it is.

**Test.** `down_deletes_only_the_credentials_that_its_authority_has_written`.

**Attacked.** An independent check issued and renewed credentials, and added a copy of one, a copy of `ca.pem` and a
link called `worker-7.pem`. `cluster down` left exactly those three.

**Cost.** A credential that was copied or renamed within the folder stays, and so does the folder.

**Left.** A user's file that has replaced an issued credential, under the same name, is deleted, as [among a worker's files](down-deletes-a-users-file-in-scratch.md).
