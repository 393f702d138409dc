# What absent holders still hide

**Found by** an independent review of the fixes for adoption and links.

**Fixed.** A job without a store waits 30 s for the holders of a linked file that are all away. A first night makes stand-ins while a holder's disk hangs. Neither has a test of its own.
A removed data set no longer claims stand-ins after a restore (`a_lost_history_claims_only_the_stand_ins_that_it_has_not_withdrawn`).

**Not fixed.** The expected failures are in `relinked.rs` and `missed_copies.rs`.

- A link's holders that are away for longer, or that a new leader has not met, are not asked. A check before the commit would close that, and was not tried.
- A first night makes no stand-in for a merely empty folder. That was tried, and copied every single file of a cluster with a compute node. Nor does it for a worker that has never joined.
- A shorter copy on a disk that comes late is left out. To report it was tried, and stopped all jobs for a file that was only half copied.
- A link that leads to an emptied file fails jobs, since its owner may have pointed it there.
