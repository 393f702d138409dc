# A repeated upload was confirmed though its blocks were lost

**How it showed.** After a restore, or after the workers had lost their blobs, the same `data put` or `data add` with its
token exited 0 and stored nothing.

**Cause.** The repeat was answered from the catalog, without a look at the copies.

**Fix.** It is confirmed only while each block of those of its files that the data set still has is on enough machines. If
copies are short it waits for their repair, and if no worker has a block it is refused with the command that stores the file
again. It does not store them itself, since that would be a second edit under one token, which could overtake the withdrawal
of a file. A command's own repeat must not be refused, so if its blocks are lost it is left in doubt (status 4).

**Test.** `a_repeated_upload_is_confirmed_only_while_its_blocks_are_there`.

**Attacked.** An independent check repeated an upload after its removal had deleted the blobs and the schedulers' disks
had been rolled back to before that. It repeated another just as two of four workers came back empty. Both repeats were
refused, with the command that stores the files again.

**Cost.** While a holder is down and nothing can repair its copies, a repeat ends with status 3.
