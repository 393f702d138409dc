# A crawling copy kept the port that its replacement needed

**How it showed.** A reducer's disk fell to 1 kB/s. Its partition moved, but a job of 9 s had not ended after 480 s.

**Cause.** A transfer that waited for a disk was renewed without end. The part's copy so kept the worker's one outgoing port, which the new
reduce needed for that worker's segments. It kept its receiver's port and a slot as well.

**Fix.** A transfer that a disk has held up for 4 s is [suspended](bug-a-pause-in-writing-breaks-transfers.md) if anything waits for its slot or
either port. It asks for a slot again only once its disk has something, and until then gives its ports up after 0.5 s.

**Tests.** `a_job_goes_on_without_a_reducer_whose_disk_begins_to_crawl`, and
`a_transfer_that_waits_for_a_disk_gives_way_after_seconds_and_the_disk_still_times_out`. An older test demanded that such a transfer keep
its slot from another for 120 s. It now demands that only where no other waits.

**Cost.** Each time that a transfer gives way, its slot idles for about 2 s.
