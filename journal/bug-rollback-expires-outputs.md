# A rollback expired outputs that were to be kept

**How it showed.** The rolled-back log had an old `keep-outputs`, and deleted outputs that the operator had since said
to keep for ever.

**Cause.** Expiry was recorded as a user's removal. Only a restore turned it off.

**Fix.** An output from before the latest cold start leaves the catalog by `Change::SetAside`, and a newer backup brings
it back.

**Test.** `an_output_from_before_a_cold_start_is_set_aside_when_it_expires`, and the simulator's variation `expiry`.

**Cost.** Nothing tells a rollback from a power cut. After either, the room of older outputs is freed only by `data rm`
or `admin purge`.
