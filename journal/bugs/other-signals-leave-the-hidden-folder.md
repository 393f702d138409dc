# The signals of batch systems and limits left the hidden folder behind

**How it showed.** An independent check sent SIGUSR1, SIGUSR2, SIGALRM and SIGXCPU to `fetch`, as batch systems do before they kill a job. Each left
`.sluice-*` beside the output. So did a run on one machine that wrote more than `ulimit -f` allows. Only SIGKILL or a crash may do that (O3).

**Cause.** [The earlier fix](hangup-leaves-hidden-folder.md) caught two more signals, and not all that end a process.

**Fix.** A command treats as it does SIGHUP every signal that would end it and is no sign of a crash. It leaves alone one that is ignored or already
handled at its start. The exchange's own handler for one real-time signal replaces this one before that signal is used.

**Test.** `the_signals_of_a_batch_system_or_a_limit_leave_nothing`. Its commands left the folder for each of its six signals before.

**Cost.** The command exits with 128 plus the signal's number, instead of dying of it.

**The fix had a bug,** which an independent check found. A command has two listeners, since [a wait for S3](../../crates/sluice/src/s3_outage.rs) blocks its thread. The later one took the
other's handlers for a profiler's, and heard nothing. So SIGHUP was swallowed by 3 of 3 commands that waited for S3, and by 1 of 40 ordinary runs. What is handled
at the start is now read once, and all of 3 and of 200 ended. `a_delivery_waits_out_an_outage_at_any_step_and_can_be_interrupted` now sends SIGUSR1 too.

**What held.** An upload was paused for 12 s just after the exchange had set its timer. The exchange's handler shut the socket, and the upload went on and was right. 56 runs
succeeded while another program kept opening their input and output for writing. The nodes of `cluster up` had none of these signals ignored or blocked.

A later independent check sent SIGHUP, SIGQUIT, SIGUSR1 and SIGXCPU to commands that waited for S3. Each ended within about three seconds, with 128 plus the signal's number.
One under `nohup` ignored SIGHUP, and succeeded once S3 was back.
