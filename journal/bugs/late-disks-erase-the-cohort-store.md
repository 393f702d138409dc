# A store gave up its files while the disks were away

**How it showed.** An independent test of the cohort store restarted the workers before their disks were mounted. When the disks came, the store
lacked all files, and had their batches unlinked. The files were archived, so no night could run. Other tests showed the opposite fault: a night
waited for batches on workers that were down, or in a trash that no longer existed, though it could have read the files.

**Cause.** One decision served both needs. The leader logged that members were retired as soon as nobody had their batch, and nothing undid that.
Since it was final, it was put off on any hint, and hints of the trash were never corrected.

**Fix.** Nothing is logged. `homes/protection.rs` tells from the present copies which members are lost or absent. A night takes those files in
again, stops that if the batch returns, and waits for the holders if it fails. A worker's inventory replaces what was believed of its trash.

**Test.** `a_store_takes_back_the_batches_of_disks_that_come_late`, `a_night_reads_the_files_again_whose_batches_are_on_workers_that_stay_down` and
`a_trash_is_not_waited_for_once_its_worker_has_come_back_without_it`.

An independent script for the opposite fault kills workers 1 to 4 of six, and needs a range to have all of its homes among them. Since homes come in [few sets](../homes.md#sets), six workers make two sets of three,
which are drawn at random. Only four of the ten ways to divide them put one among those four, so the script now often finds no range lost. It passes when it does.
`a_night_reads_the_files_again_whose_batches_are_on_workers_that_stay_down` replaces it, and chooses the homes by draining the other workers.

**Cost.** An outage of all homes of a range that outlasts 30 s has a night read files in vain. A night that delivers changes still waits for
the ledger of its baseline.
