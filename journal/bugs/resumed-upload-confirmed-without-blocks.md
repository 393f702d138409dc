# A resumed upload was confirmed without its blocks

**How it showed.** A `data put` that was repeated about 30 s after it broke off, while the schedulers committed slowly,
exited 0. The blocks of its first try had been deleted.

**Cause.** The resumed upload waited for its entry in the audit log, and meanwhile counted as abandoned. Its end was
committed before its data set, and in between the sweep took its blobs.

**Fix.** An upload is active from the moment that it is resumed, and for as long as its client waits. Besides, one whose end
has been proposed can no longer propose its files, but starts again. So the files always come before the end in the log, for
`data add` too.

**Test.** `an_upload_is_not_given_up_while_its_client_waits_for_the_schedulers`.

**Attacked.** An independent check killed eight uploads, and repeated them 26 to 31 s later while both followers were
paused. It then killed the leader, and drained a worker. All eight were confirmed. After another 40 s and the loss of a
second worker, all were read back.

**Cost.** None.
