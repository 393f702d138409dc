# One submission stopped every scheduler

**How it showed.** A submission whose shared file listed unproved copies was committed, and panicked all schedulers,
again at every restart.

**Cause.** A job's fingerprint is hashed at version 3 of the encoding, which cannot express that field, and the hash
expected to succeed. Nothing checked the field.

**Fix.** `meta/limits.rs` names every field of a job and of an input file in a pattern, so a new one cannot be added
unchecked. A shared file may have neither copies nor a hash. The metadata refuses such an entry as well, so a log that
holds one replays without it. `hash_of` falls back to the newest version. As a last defence `MetaState::apply` catches a
panic, which ends the change at the same point on every scheduler.

**Test.** `a_log_that_holds_a_job_with_invented_copies_is_replayed_without_it` and
`a_shared_file_has_no_copies_on_workers` in `hostile`.

**Attacked.** An independent check sent 908 submissions in the encoding of version 4, each with up to three bytes
replaced by random ones, by extreme numbers or by short lists. The leader took 140, refused 38 and left the rest
unanswered. No scheduler panicked, then or when all were restarted, and a data set was read back.

**Cost.** None.
