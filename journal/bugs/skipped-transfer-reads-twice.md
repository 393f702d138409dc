# A skipped transfer read its bytes twice

**How it showed.** On disks of 100 kB/s, a sort of 60 kB beside a large one took 2.7 to 3.0 s, and on a busy machine more. `checker.slow_disks` allows it 3 s. Some took only 1.9 s.

**Cause.** A trace of the reads showed that the slow ones read their part twice for its copy. A short transfer between ports that have done well is granted at once, and its receiver skips it if
the sender has not called within 400 ms. The sender reads before it calls, which took 600 ms. The leader aborted the skipped transfer, so the next try read the part again, behind the first read.

**Fix.** A skipped transfer whose end has said that it waits for its disk is suspended, like one that breaks. The next try goes on with what has been read.

**Test.** `a_transfer_that_is_skipped_for_its_senders_slow_disk_keeps_what_that_has_read` in `coordinator`. `uncached-100` is back in `make test`. Its 18 small jobs in five runs took 1.8 to 2.3 s, at a load of 55 to 140 on 32 cores.

**Cost.** None.

**Left.** The limit is by the wall clock, and three reads need 1.8 s of it. A host that stands still for about a second can fail the case.

**An independent check** found that the case could fail by chance. A small job waits for about fifteen syncs in turn, and those went to the host's disk: with 100 ms added to each, all of 12 jobs took over 3.3 s.
The labs now keep their nodes' files in memory, where the host has room for that. Every read is charged as before, and no limit has changed. Each case also has a process of its own,
so that none stops another's thread while it sorts 30 MB. A busy processor mattered little: at a load of 45 to 160 on 32 cores, small jobs took 1.9 to 2.4 s before this change and after it.
