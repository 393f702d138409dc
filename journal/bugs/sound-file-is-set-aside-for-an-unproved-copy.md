# A sound file is set aside for a copy that was never proved

An independent test of [shared unproved copies](../sharing-unproved-copies.md) found it. The build before that change has it too.

Under `run --adopt --set-aside-bad-files`, the first holder has a damaged copy, and crashes before it has hashed that. A later worker has a sound one, which gives the file its hash. The job commits without that sample, and lists the
file as bad. Without the crash it fails, since the copies differ.

`condemn` sets a file aside for the rest of the job. Unlike a mapped split, that verdict awaits no proof of the copy that gave it, and a new copy does not take it back. By our reading a worker that is sent a damaged range
of an unproved copy leads there too.

It is not fixed. The verdict should name its copy, and the commit should await that copy's proof as it does a split's. [The script](../../known-issues/sound-file-is-set-aside-for-an-unproved-copy) shows it.

The same test found nothing else in 44 trials with differing, touched and rewritten copies, lost holders and failovers. Every output was that of one copy. Only SAM files differed, and all lay in the page cache.
