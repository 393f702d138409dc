# `--overwrite` deleted input on S3

**How it showed.** `run s3://b/reads -o s3://b/reads/batch2 --overwrite` counted the objects below `batch2`, and deleted
them.

**Cause.** The guard looked at the URL as it was typed, and not at the objects that it stood for.

**Fix.** Each upload is begun with a mark in its metadata, and an object without one is never replaced. The guard is
also given the listed objects.

**Test.** `overwrite_replaces_only_delivered_objects_and_a_winner_clears_up`.

**Cost.** A HEAD request for each old object at each check, and so the right to read the prefix. Outputs of earlier
builds must be removed by hand.
