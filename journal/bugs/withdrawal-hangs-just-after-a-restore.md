# A withdrawal hangs just after a restore

**How it showed.** In random histories, a withdrawal that was repeated at once after a restore waited for ever for an output that the lost history had removed.

**Cause.** A leader that had only just begun called no output lost, so the client tried to read it.

**Fix.** It puts the request off until it can tell.

**Test.** `nothing_of_a_withdrawn_person_is_left_on_any_worker`, with seed 1.

**Cost.** The command may wait for the first moments of a leader.
