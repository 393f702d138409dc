# An upload that version 4 had edited is refused when it is repeated

**How it showed.** An independent check made a data set with the previous release, edited it, upgraded the cluster, and repeated the `data put` with its
token. The repeat was refused, and changed nothing.

**Cause.** A repeat is compared with the files that the data set was made with. Version 4 kept only the files that it has now.

**Fix.** None. A snapshot or a backup of version 4 no longer has the first files, so the leader cannot tell a true repeat from another upload with
the same token. To accept both would confirm files that were never stored.

**Test.** `known-issues/old-upload-that-was-edited-is-not-repeated` is expected to fail.

**Cost.** None.

**Left.** All of it. If the first edit is still in the log, a replay could note the first files. That was not tried.
