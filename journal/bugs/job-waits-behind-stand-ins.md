# A job waited for minutes behind stand-ins that waited for each other

**Found by** the simulator, when other changes moved its seeds. `customer-rack-lost` on 20 workers had made all of its parts after 1,476 s, and committed after 1,929.

**Cause.** A stand-in gives way after its turn if another flow's transfer is ready, or waits for one of its own ports. But further stand-ins can be ready too.
They then have the bookings that are left, or the port that the job needs, so the job's last copy never became ready. It waited until a file of 50 GB had crossed.

**Fix.** A stand-in also gives way if its trunk is booked up while another user waits, or if a transfer that waits for the slot has a port which another user needs. That night now commits after 1,486 s.

**Test.** `stand_ins_that_wait_for_each_other_do_not_keep_a_job_from_its_port_or_its_booking`, and `no_fault_of_a_large_site_adds_much_to_the_night`.
