# Proofs of indexes that a clock ended changed a command's repeat

**How it showed.** An independent check paused a client for a minute while it [proved indexes](index-of-other-reads.md), and then repeated the command with
its token. The repeat was refused for having other options. Nor was the wait bounded, since every thread might have begun a file of 100 GB, and Ctrl-C was not heard meanwhile.

**Cause.** What the indexes skip is among a job's options. No proof began after a minute, so the repeat, which remembered the first try's proofs, proved more.
And a job was prepared on the thread that listens for signals.

**Fix.** The files that have an index are taken in their order while they fit in 32 GiB, whether or not their proofs are remembered. So the inputs alone decide the
options. A job is prepared on a thread of its own.

**Test.** `the_inputs_alone_decide_which_indexes_are_proved` and `ctrl_c_is_heard_while_a_job_is_prepared`.

**Cost.** `--regions` saves no reading beyond 32 GiB of a job's BAM files, and none of a larger file. Kept pileups of those files serve it instead, if there are any.

**Left.** Proofs that the workers make and keep would lift that limit.
