# A holder that returned empty counted for three more seconds

**Found by** the independent check's `mornings`, in one run on a busy machine.

**How it showed.** A rack was destroyed and restarted just after an adoption. Within three seconds `data ls` said that the data set had two copies again. The check then killed the other rack, and a night waited for a file.

**Cause.** An adopted copy counts until its worker has said that it is gone. A worker that joins is asked, but no copy was asked about twice within three seconds, even across a restart.

**Fix.** A worker that joins is asked at once.

**Test.** `a_holder_that_returns_empty_just_after_a_look_stops_counting_at_once` in `sim`.

**Cost.** A worker that keeps rejoining looks at its copies each time.

**Left.** Its copies still count from its joining until its answer.
