# A sound file was set aside for a copy that was never proved

An independent test of [shared unproved copies](../sharing-unproved-copies.md) found it. The build before that change has it too.

Under `run --adopt --set-aside-bad-files`, the first holder has a damaged copy, and crashes before it has hashed that. A later worker has a sound one, which gives the file its hash. The job commits without that sample, and lists the
file as bad. Without the crash it fails, since the copies differ.

`condemn` sets a file aside for the rest of the job. Unlike a mapped split, that verdict awaits no proof of the copy that gave it, and a new copy does not take it back. By our reading a worker that is sent a damaged range
of an unproved copy leads there too.

The verdict now names the contents that were found bad, including one that a worker was sent. The commit awaits the proof of any of them, by the rule for a split. If none will come and another copy can be read,
the file is taken back and mapped. Nothing is replicated, since a new leader finds the bad files anew.

A job whose only holder of a bad file is lost before hashing it now waits for `--input-timeout`, as it does for a sound one. A job that fails for its bad files awaits no proof, and may name a file of which another copy is sound.

`a_file_is_read_again_if_its_bad_copy_is_lost_before_it_is_hashed` shows it.

The same test found nothing else in 44 trials with differing, touched and rewritten copies, lost holders and failovers. Every output was that of one copy. Only SAM files differed, and all lay in the page cache.
