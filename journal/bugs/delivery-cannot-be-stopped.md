# A delivery could not be stopped

**How it showed.** Both holders of a part went on rendering one huge row as Parquet after the client had gone and the output was
removed. No other analyst got her output meanwhile.

**Cause.** A format's code ran on a thread of the worker, which looked for a cancellation only when it read or wrote. All users
shared one set of threads.

**Fix.** Each call of a format runs in an executor of its own, which is killed when the step is stopped. The worker still reads
the part and writes to storage. A user who has waited two seconds has one step run beside the others. It costs the start of a
process for each step, and one more copy of the rendering's bytes.

**Test.** `an_endless_delivery_holds_up_no_other_users_and_stops_with_its_client`.
