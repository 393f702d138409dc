# A copy that is rewritten while its worker restarts becomes the file

**How it showed.** A first night had read part of a file's only copy. Its worker was killed, the copy was written in place with its length and time
kept, and the worker was started again. The job mapped the whole file again, and committed the new content with status 0. It should have failed.

**Cause.** Such a write moves only the `ctime`, as a `chmod` does. [The two are told apart](first-night-counts-a-rewritten-copy.md) by the chunks
that tasks have read, and the worker remembered those only while it ran.

**Fix.** Before a task gets a chunk of an unproved copy, the worker writes its hash to a file in `chunk-hashes`, which is named for the copy as it was listed.
When the copy is hashed, it is compared with that file as well as with the worker's memory. The job above now fails, and a `chmod` across a restart still costs only time.

**Test.** `a_rewritten_copy_is_told_from_a_touched_one_after_a_restart`. The script that showed the bug passed with the fix.

**Attack.** An independent tester killed a worker in the middle of a read. A rewrite with the time kept failed the job, with one copy or two. A `chmod`, a rewrite with equal bytes
and a folder that could not be written cost only time.

**Cost.** One write of 32 bytes for each chunk that a first night reads. That is 0.05% of its input, but at least a block for each file, and stays for 90 days. The time was not measured.

**Left.** The record is not synced, and a disk that refuses it fails no task, so a power cut, a full disk or an emptied folder can lose it together with the worker's memory.

And a lazy listing hashes nothing, so a write to a part that no task has read leaves nothing to compare, with or without a restart.
`known-issues/copy-rewritten-before-it-is-read` shows that, and is expected to fail. Its file then differs from one that had the new content
all along and got a `chmod` in nothing that was recorded. To record the mode, the owner and the number of links would not tell them apart either, since a
`chmod -R` moves the `ctime` of files whose mode stays. A rule can only fail both, and a `chmod` is promised to cost only time
(`a_copy_that_is_touched_before_it_is_hashed_costs_only_time`). The job counts one whole content, which is the one that the data set then has, as if the write had come before the listing.
`data adopt` without `--lazy` hashes each copy before any job reads it.

**Since then** the rule does fail both, and the record is gone: see [file versions](../file-versions.md).
