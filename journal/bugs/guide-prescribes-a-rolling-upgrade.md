# The operator's guide prescribed a rolling upgrade that cannot work

**How it showed.** An independent tester of the operator's tools followed the guide on a cluster of version 4. A scheduler or a worker that was
restarted with the new program never joined. Both went back to the old program unharmed.

**Cause.** The guide named only the step from version 3 to 4 as needing a full stop. The changelog and `docs/versions.md` were right.

**Fix.** The guide now says first that this release needs a full stop.

**Test.** None, since only the text was wrong.

**Cost.** None.
