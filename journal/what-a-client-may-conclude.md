# What a client may conclude

**The problem.** A script must be able to act on an exit status. "It failed" covers three different cases: the leader
said no, no leader was found, and a leader heard the request but its answer was lost. Only after the last can a job
still appear.

**The choice.** One loop repeats every request, unchanged, across sessions, and remembers whether a request that
changes something has been sent since the last answer. That one bit separates exit 3 from exit 4.

**What the first version got wrong,** all found by reading it against the leader's code, none by the tests, which
passed on real clusters the first time that they ran:

- A token named a job whatever was sent with it, so `run --token nightly -o DIR` on new input would have fetched the
  previous job's output and exited 0. The ledger now keeps a hash of the options and input, and refuses.
- A repeated submission could be refused for a full queue whose last place its own first try was about to take. The
  client would have reported that nothing had changed.
- A repeated removal finds nothing to remove, and was reported as a failure. The client now looks before and after.
- Any session counted as contact with a leader, so an upload whose sessions broke at once would never have given up.

**The output folder** needs no `RENAME_NOREPLACE`, which NFS lacks: a plain `rename` of a folder already succeeds over
nothing or an empty folder, and fails over anything else, which is exactly the rule that we want.

**Killing a worker in a chosen phase.** On loopback a job over 18 MB takes 60 ms, so no sleep can aim at its shuffle.
The tests hold the worker instead: at a gate inside the job's own `map` or `reduce`, or at a relay before its data
port that withholds a transfer after 4 kB. Sealing has no such point, and is left to random faults.
