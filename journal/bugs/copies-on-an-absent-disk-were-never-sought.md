# Copies on an absent disk were never sought

**Found by** an independent test of adoption under disk faults.

**How it showed.** A lazy adoption by name ran while a holder lacked its disk. Or a worker that had missed an adoption returned with only one of two disks. The files on that disk stayed at one copy, and were lost with their other holder.

**Cause.** An answer that its worker could not vouch for was taken as final, if it had some file or came after the seal.

**Fix.** Such an answer adds the copies that it has, and never ends the asking. Until then the other files get stand-ins.

**Test.** `a_lazy_adoption_beside_an_absent_disk_makes_a_stand_in_and_then_finds_the_copy` and `a_worker_that_lacks_one_of_its_disks_is_asked_again_for_the_files_on_that`.

**Cost.** Two new steps in the log. A worker whose folder stays empty is asked every few minutes.

**A review of the fix** found two harms on a worker whose folder is rightly empty. Every single file got a stand-in, and a file that was later met half copied differed for good.
Now an empty folder alone gives a lazy adoption no stand-ins, and a later answer's shorter copy is left out. `missed_copies.rs` tests both.
