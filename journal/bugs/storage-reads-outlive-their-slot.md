# Reads of storage outlived their slot

**How it showed.** With `--storage-behind-switch` and one slot, a worker was paused for 4 s in a read from S3. It woke and finished the read
at full rate, beside the transfer that had its slot by then. Writes, and files on a mount, had the same flaw.

**Cause.** The worker waited for a grant, and never looked at the lease again.

**Fix.** The gate hands each access its `Lease`. A request to S3 runs on a runtime of its own, on the caller's thread and with a
connection of its own, so the lease is looked at before the connection is served, also after a pause. When it ends the connection is closed.
Files are read and written in pieces of 256 kB, with a look at the lease before each. An access that was cut off leaves its slot empty for the margin, and goes on
under a new loan. Reads and file writes go on where they were. A chunk for S3 is sent again.

**Tests.** `checker.paused_reader`, `a_read_is_cut_off_when_its_lease_ends_and_goes_on_where_it_was` in `storage`, and
`a_lease_is_extended_while_it_runs_and_never_revived` in `worker`.

**Attacked.** An independent check took the lease from a worker that went on running. In one job over 64 MB on S3, it cut the reader off from the
schedulers for 6 s, twice, restarted the leader, and paused the leader for 4 s. The meter's peak stayed at the one slot, and the counts were right.

**Cost,** only behind the switch: a connection for each request to S3, a copy of each chunk in memory, and a durable write for each 256 kB in place of each 4 MB.

**Left.** The S3 library owns the socket, so its buffers have the kernel's sizes, and a pause in the midst of serving it allows one more turn of reads or writes.

**The script that first showed it** often finds no reader to pause, and the engine is not the cause. It looks once for an established connection at its server of S3. That server closes each connection
as soon as its kernel has the last byte, so for a fifth of the time the only one is in `FIN-WAIT-1`, while the port is busy. The share is the same with the programs of e0185c3. A copy of the script that
also accepts this state showed the bug on those, and held in four of four runs after the fix.

An independent check agreed: without an established connection the script ends with an exception, before it has asserted anything. But that copy had not been kept, and no test of the project showed the fix
at the meter. `checker.paused_reader` now does, with the script's lab and six pauses, and a server like its own. It waits for a connection in either state that has bytes left to send. It showed the bug on the programs of e0185c3 in five of five runs,
and held in ten of ten after the fix, at a load of 60 or more on 32 cores. It adds about a minute to `make test`. Of 400 looks at the server without any fault, 25 found only `FIN-WAIT-1` with either set of programs.
With the new ones 3 more fell between two requests. So the first script loses its scene in about one run of three.
