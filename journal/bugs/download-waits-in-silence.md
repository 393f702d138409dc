# A download waited in silence for a lost block

**Found by** an independent test of backup and restore.

**How it showed.** A restored backup named a file whose blocks were gone. `data get` said nothing until `--input-timeout` had passed, and then named only a blob.

**Cause.** The leader had no way to tell a client why its download waits.

**Fix.** After a few seconds it names the file, and the workers to start if it knows any. It still waits, since a disk may come back.

**Test.** `a_download_says_which_lost_file_it_waits_for`.

**Cost.** One more kind of message.
