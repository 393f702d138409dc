# A stand-in was sent to its own sender

**Found by** the simulator, with seed 1945 of first nights, after stand-ins had joined the repair queue.

**How it showed.** Two transfers from a worker to itself never ended, and a job waited for their ports.

**Cause.** A stand-in may be made from any data set's copy of its content, and its target had such a copy.

**Fix.** The sender is never the target.

**Test.** That seed, which is among those of `every_promise_holds_when_files_are_counted_as_they_are_found`.
Seeds 3293, 3412 and 4622 of failing racks and seed 6017 of a hung worker showed it too.
