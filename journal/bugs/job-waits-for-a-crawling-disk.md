# A crawling copy kept the port that its replacement needed

**How it showed.** A reducer's disk fell to 1 kB/s. Its partition moved, but a job of 9 s had not ended after 480 s.

**Cause.** A transfer that waited for a disk was renewed without end. The part's copy so kept the worker's one outgoing port, which the new
reduce needed for that worker's segments. It kept its receiver's port and a slot as well.

**Fix.** A transfer that a disk has held up for 4 s is [suspended](a-pause-in-writing-breaks-transfers.md) if anything waits for its slot or
either port. It rests until even copies of output could take them, asks for a slot again only once its disk has something, and until then gives its ports up after 0.5 s.

That is not enough if the segments crawl too, which the lab cannot show. So after 30 s of that the worker counts as out of reach for a
while, provided that nearly all others are sound and can read the input of its map outputs. A split that is being fetched from a stalled worker is given up at once if it has a
sound holder, and so is an attachment. A job does this three times at most, so it also ends where every disk crawls.

**Tests.** In the simulator, `a_job_goes_round_a_disk_that_crawls_with_its_segments_its_input_or_its_attachment` and
`a_job_ends_though_every_disk_crawls_with_all_that_it_sends`. Also `a_job_goes_on_without_a_reducer_whose_disk_begins_to_crawl`, and
`a_transfer_that_waits_for_a_disk_gives_way_after_seconds_and_the_disk_still_times_out`. An older test demanded that such a transfer keep
its slot from another for 120 s. It now demands that only where no other waits.

**Attacked.** An independent check gave the cluster only one slot, and sorted an uploaded data set, so that the disk which fell to 1 kB/s in the
shuffle could also hold input. The right output had been downloaded after 18 s.

**Cost.** Each time that a transfer gives way, its slot idles for about 2 s. Map outputs that are made again cost what the loss of their worker would.
