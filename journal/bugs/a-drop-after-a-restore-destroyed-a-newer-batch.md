# A drop after a restore destroyed a newer night

**Found by** a reading of the code.

**How it showed.** The schedulers are restored or rolled back to the middle of an append, and one of its files is dropped. The batch that the lost history had committed was deleted, with the other files' pileups.

**Cause.** An uncommitted batch was deleted as soon as one of its files left the data set.

**Fix.** At a cold start, the members that were being added become spared members. The table in `erasure.rs` then decides for them as for any other.

**Test.** `a_batch_that_a_lost_history_may_have_committed_does_not_go_with_a_dropped_file`.
