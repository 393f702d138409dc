# A stream program could fill its disk unseen

**How it showed.** By reading, after [the same bug for processes](bug-tracer-gave-wrong-answers.md). A script that fills the disk, ignores the error and
removes its file gives a short answer with status 0, if nobody looks at the disk in between.

**Cause.** The thread that looked also fed the command and stored its output, so it could be away for long, and it is paused with its executor. And a disk
that was full when the command began had a reserve of nothing, so it never counted as short.

**Fix.** The watching thread looks at the disk, and once more after the command's end. If it was away for long enough, and the command has written enough
meanwhile to use up the room, the try is made again. The reserve is at least 1 MiB. The room is noted before the command is killed, so that files which
go with it still count as its own. The limit on memory refuses no call, and needed no change.

**Test.** `a_try_that_fills_its_disk_and_empties_it_while_nobody_looks_is_made_again`.

**Cost.** The kernel's count of what was written includes pipes. So a try that moves more through them in one pause than its disk has free is made again.

**Left.** A refusal can leave no trace: one `fallocate` of more than is free, others that fill the disk between two looks, a quota, or an allocation under
strict overcommit (`known-issues/stream-write-refused-without-a-trace`). These are the machine's refusals, which the program would meet in a pipeline too.
The kernel keeps no count of them, so only following each call could see them, and that gave wrong answers of its own. A filter that turns `fallocate`
off was weighed and not built, since a script could ignore that error as well.
