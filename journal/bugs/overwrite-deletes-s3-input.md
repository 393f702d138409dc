# `--overwrite` deleted input on S3

**How it showed.** `run s3://b/reads -o s3://b/reads/batch2 --overwrite` counted the objects below `batch2`, and deleted
them.

**Cause.** The guard looked at the URL as it was typed, and not at the objects that it stood for.

**Fix.** Each upload is begun with a mark in its metadata, and an object without one is never replaced. The guard is
also given the listed objects.

**Test.** `overwrite_replaces_only_delivered_objects_and_a_winner_clears_up`.

**Attacked.** An independent check aimed `--overwrite` at an earlier output that was also the input: as part of a wider
prefix, as one object, with a doubled slash, from the prefix above it, and by `submit` and `wait`. All five were
refused, and no object changed.

**Cost.** A HEAD request for each old object at each check, and so the right to read the prefix. Outputs of earlier
builds must be removed by hand.
