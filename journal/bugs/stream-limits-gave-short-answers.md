# The new limits on stream programs gave short answers

**How it showed.** An independent check of the limits, before their release, found two jobs that had been right and now succeeded
with too little. Under a worker that was not root, a mapper that started 600 helpers and did not look at the result of `fork` printed
57 records. A mapper that filtered `lines` into `/dev/shm/lines` printed none.

**Cause.** The kernel's limit on processes was the one at which a command is stopped. So the count never passed it, and only the script
learned of the refusal. And `/dev/shm` was the command's own folder, so two files of one name were one file.

**Fix.** The processes are counted 50 times a second, and the kernel's limit lies above the command's share by an eighth of all that the
worker may have. A first try left only half a share between them, which 600 helpers of 30 ms crossed unseen. `/dev/shm` is a folder of its own.

**Tests.** `a_program_that_ignores_a_refused_process_gives_no_short_answer` and
`a_file_in_shared_memory_is_not_the_one_of_that_name_in_the_folder`.

**Cost.** Between two counts, commands can have more than their shares. The counting takes time for each thread.

That left a command which went from its share to the kernel's limit and back between two counts, and several that reached the worker's
limit together. [A tracer](stream-program-refused-a-process-unseen.md) saw both, and [a bound on the count](tracer-gave-wrong-answers.md) does now.
