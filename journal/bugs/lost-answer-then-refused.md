# A command was refused for what its own first try had done

**How it showed.** One answer was lost, and somebody edited the data set or touched a file. `sluice run` then exited 1 while
its job committed. The simulator had met this, and its client had been taught to accept it.

**Cause.** The leader could not tell the repeat of a command from a new command with an old token, and judged both by how
things were by then.

**Fix.** Every request that changes something carries a random nonce, the same on all of its tries. What it does is one
entry of the log, which also leaves a receipt (`meta/receipts.rs`). A try that has a receipt gets the first answer, before
any other check. A try whose predecessor is on its way into the log waits for that, and one that a later try has overtaken
does nothing (`leader/tries.rs`). So a refusal means that nothing has changed.

A new command that repeats a lazy adoption with its token, as status 4 asks, was refused after a `chmod` too. Now the files
that were only touched are hashed, and compared with the catalog.

**Test.** `a_first_night_is_repeated_after_a_chmod_but_not_after_a_write_that_sets_the_time_back`, and
`repeats` in `hostile`. The simulator's client accepts no refusal of a repeat any more.

**Cost.** A new message and a new kind of entry in version 5, and about 20 bytes of metadata for each of the last 100,000
commands. Clients of version 4 send no nonce, and are answered as before.
