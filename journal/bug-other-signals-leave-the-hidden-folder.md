# The signals of batch systems and limits left the hidden folder behind

**How it showed.** An independent check sent SIGUSR1, SIGUSR2, SIGALRM and SIGXCPU to `fetch`, as batch systems do before they kill a job. Each left
`.sluice-*` beside the output. So did a run on one machine that wrote more than `ulimit -f` allows. Only SIGKILL or a crash may do that (O3).

**Cause.** [The earlier fix](bug-hangup-leaves-hidden-folder.md) caught two more signals, and not all that end a process.

**Fix.** A command treats as it does SIGHUP every signal that would end it and is no sign of a crash. It leaves alone one that is ignored or already
handled at its start. The exchange's own handler for one real-time signal replaces this one before that signal is used.

**Test.** `the_signals_of_a_batch_system_or_a_limit_leave_nothing`. Its commands left the folder for each of its six signals before.

**Cost.** The command exits with 128 plus the signal's number, instead of dying of it.
