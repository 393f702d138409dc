# A stream program could fill its disk unseen

**How it showed.** By reading, after [the same bug for processes](tracer-gave-wrong-answers.md). A script that fills the disk, ignores the error and
removes its file gives a short answer with status 0, if nobody looks at the disk in between.

**Cause.** The thread that looked also fed the command and stored its output, so it could be away for long, and it is paused with its executor. And a disk
that was full when the command began had a reserve of nothing, so it never counted as short.

**Fix.** The watching thread looks at the disk, and once more after the command's end. If it was away for long enough, and the command has written enough
meanwhile to use up the room, the try is made again. The reserve is at least 1 MiB. The room is noted before the command is killed, so that files which
go with it still count as its own. The limit on memory refuses no call, and needed no change.

**Test.** `a_try_that_fills_its_disk_and_empties_it_while_nobody_looks_is_made_again`.

**Cost.** The kernel's count of what was written includes pipes. So a try that moves more through them in one pause than its disk has free is made again.

**An independent attempt to break the fix** found three more ways to a short answer, which are fixed.

- A `fallocate` of more than is free can fail at once, and leave no trace. A seccomp filter now holds each one of over half of the reserve, which is 2 GiB on
  most disks, until a thread has compared it with the free room (`jobs/src/stream/allocations.rs`). This needs no tracing. The test is
  `a_command_may_allocate_what_its_disk_has_and_is_stopped_if_it_asks_for_more`. It costs a thread for each command. A program that would have coped with the refusal is
  stopped too. A handled signal can interrupt the call while it is held, which its manual allows.
- During a pause, it may be a neighbour that fills the disk and empties it. A pause of over a second that is long enough for that now repeats the try, whatever
  the command has written: `a_try_is_made_again_if_others_could_fill_its_disk_and_empty_it_during_a_pause`.
- By reading: a shorter pause was missed if it came before the first look, or in the middle of one. No test can aim at those moments.

**Left.** A refusal can still leave no trace (`known-issues/stream-write-refused-without-a-trace`): the disk is filled and emptied within a second, by others or by
several allocations that each fit, or a quota or strict overcommit refuses. A large `fallocate` is not held for a 32-bit program, before Linux 5.5, or in a container
that holds calls itself. The kernel keeps no count of these refusals, so only following each write could see them, and that gave wrong answers of its own.
Doubting every late look would repeat sound tries without end on a busy machine with a small disk.

**A second independent attempt** found that the held `fallocate` survives a pause, leaves no process behind if Sluice is killed, and still runs where `seccomp` is forbidden or
has another listener. It tried no old kernel. It found that these two fixes have brought [two lesser bugs](guards-of-the-disk-harm-sound-stream-programs.md).

**A last attempt** had two parts, of which the second is kept.

- *Doubting every late look* was built. It closed the scene of the script in three runs of three. But on an ext4 disk of 8 GiB, a neighbour took all room with one `fallocate`
  and gave it back after 7 to 25 ms, and 13 jobs of 20 still gave a short answer, with no pause at all. And a sound mapper that kept its one core busy, on a disk of 16 MiB,
  failed three jobs of four, against none before. So it was dropped. No rate of looks can do better than narrow the gap, because a disk can be filled in one call.
- *The command's own report* is a trace. A script that goes on after an error seldom silences the program that met it, and the sandbox sets `LC_ALL=C`. So a try is made again
  if it exits with 0 after "No space left on device" or "Disk quota exceeded" on its standard error, unless such words are in its input or its command line. That covers a neighbour, a quota
  and a `fallocate` that was not held. The tests are `a_script_that_goes_on_after_a_reported_lack_of_room_gives_no_answer` and
  `a_program_may_quote_a_lack_of_room_from_its_input_or_its_command`. It costs a search of the input, and the job of a program that prints those words for a reason of its own or copes with a lasting quota,
  which must then keep them off its standard error.

**Left after that** is a program that neither heeds the refusal nor reports it, or whose input, command or shipped script has those words, which [has since been narrowed](stream-refusal-passes-for-a-quotation.md). The script of the known issue passed with this fix, and
now discards its mapper's standard error to show the rest. Only a file system for each command would end it, which takes root or a FUSE server.

**An independent attempt** to break that fix found that it [refused a shipped script which quotes those words](shipped-script-quotes-a-lack-of-room.md). A program that copes with a
refusal in every try, and reports it, still fails (`known-issues/stream-program-copes-with-a-refused-write`). From outside it looks like one that ignores the refusal.
