# What absent holders still hide

**Found by** an independent review of the fixes for adoption and links.

**Fixed.** A job without a store waits 30 s for the holders of a linked file that are all away. A first night makes stand-ins while a holder's disk hangs. Neither has a test of its own.
A removed data set no longer claims stand-ins after a restore (`a_lost_history_claims_only_the_stand_ins_that_it_has_not_withdrawn`).

A job that cannot do without the holders of a linked file now waits until one has been asked, names the file meanwhile, and fails after `--input-timeout`
(`a_link_is_noticed_whose_holders_are_long_away` and `a_job_names_the_file_whose_link_it_waits_for`). Its other files are not mapped during that wait.
An empty file behind a link is taken for a fault, as an emptied copy is (`an_emptied_copy_behind_a_moved_link_fails_no_job`).

**Left at first,** and since ended by [recording hashes and copies](../hashes-and-declared-copies.md). The first is now an assumption, and the job names the file.

- A link's absent holders are not waited for if a store, a stand-in, kept pileups or a base may serve. They may be gone for good, and such a job is promised to go on. Nor is a holder whose disk hangs.
- A first night makes no stand-in for a merely empty folder. That was tried, and copied every single file of a cluster with a compute node. Nor does it for a worker that has never joined.
- A shorter copy on a disk that comes late is left out. To report it was tried, and stopped all jobs for a file that was only half copied.
- A link that leads to an equal copy fails jobs if the file has no hash to compare it with.
