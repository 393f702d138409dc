# A data set's own `_SUCCESS` was emptied on S3

**How it showed.** `data get -o s3://` exited 0, with that file empty and any `_PUBLISHING` gone.

**Cause.** Publishing uses those names itself.

**Fix.** Such a data set is refused before anything is downloaded.

**Test.** `overwrite_replaces_only_delivered_objects_and_a_winner_clears_up`.

**Attacked.** An independent check asked for adopted data sets with a file called `_PUBLISHING`, `_SUCCESS/x` or
`_PUBLISHING/x`. Each was refused for that name, and nothing was left under the prefix.

**Cost.** It can be delivered only to a folder.
