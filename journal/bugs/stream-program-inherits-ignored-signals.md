# A stream program ignored the signals that its worker was started without

**How it showed.** `a_command_begins_untraced_and_heeds_an_interrupt` failed when the suite was started in the background under `nohup`.

**Cause.** A signal that is ignored or blocked stays so in every program that is started, and bash cannot undo that. So a script that ends a helper
with such a signal behaved differently from one worker to the next. With `SIGCHLD` ignored, Sluice could not wait for the sandbox, and every try failed.

**Fix.** Before bubblewrap starts, every signal gets its default action, and none is blocked. Sluice restores `SIGCHLD` for itself when it starts.

**Test.** `a_command_heeds_the_signals_that_sluice_was_started_without`.

**Attacked.** An independent check ran a job with HUP, INT, QUIT and CHLD ignored, and signalled its whole process group
under a mapper that ignores errors. HUP and QUIT left the answer whole, and INT ended the run without output. The test
fails with either half of the fix undone.

**Cost.** None. The sandbox has a process group of its own, so a terminal's signals do not reach it.

**Left.** Nothing is known.
