# The drain of a stand-in's holder never ended

**Found by** an independent test of the changes to stand-ins.

**How it showed.** A file's last own holder and the holder of its stand-in were both drained. The second waited for ever, though workers were free.

**Cause.** Repair counted the draining own copy, and the proof for the drain did not.

**Fix.** Repair does not count it either while a holder of the stand-in drains.

**Test.** `the_holder_of_a_stand_in_is_drained_while_the_files_last_own_holder_drains_too`.

**Cost.** One more copy in that case.
