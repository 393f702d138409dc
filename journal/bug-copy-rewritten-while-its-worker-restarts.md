# A copy that is rewritten while its worker restarts becomes the file

**How it showed.** A first night had read part of a file's only copy. Its worker was killed, the copy was written in place with its length and time
kept, and the worker was started again. The job mapped the whole file again, and committed the new content with status 0. It should have failed.

**Cause.** Such a write moves only the `ctime`, as a `chmod` does. [The two are told apart](bug-first-night-counts-a-rewritten-copy.md) by the chunks
that tasks have read, and the worker remembers those only while it runs.

**Fix.** None was built. The job counts one whole content, which is the one that the data set then has, as if the write had come before the listing.

**Test.** `known-issues/copy-rewritten-while-its-worker-restarts` is expected to fail.

**Left.** To keep the hashes of the chunks that were read across a restart would close this way in, but not the bug. A lazy listing hashes nothing, so
a write to a part that no task has read leaves nothing to compare, with or without a restart. Its file then differs from one that had the new content
all along and got a `chmod` in nothing that was recorded. A rule can only fail both, and a `chmod` is promised to cost only time. `data adopt` without
`--lazy` hashes each copy before any job reads it.
