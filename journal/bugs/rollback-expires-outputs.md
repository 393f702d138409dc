# A rollback expired outputs that were to be kept

**How it showed.** The rolled-back log had an old `keep-outputs`, and deleted outputs that the operator had since said
to keep for ever.

**Cause.** Expiry was recorded as a user's removal. Only a restore turned it off.

**Fix.** An output from before the latest cold start leaves the catalog by `Change::SetAside`, and a newer backup brings
it back.

**Test.** `an_output_from_before_a_cold_start_is_set_aside_when_it_expires`, and the simulator's variation `expiry`.

**Attacked.** An independent check rolled two of five schedulers back to a short `keep-outputs`, and emptied the other
three. The output expired. The cluster was then restored from a backup that lacked it, and ran for 35 s. A backup from
before the rollback still brought it back whole.

**Cost.** Nothing tells a rollback from a power cut. After either, the room of older outputs is freed only by `data rm`
or `admin purge`.
