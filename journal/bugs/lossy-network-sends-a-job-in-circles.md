# A lossy network sent a job in circles

**Found by.** An independent test of the limits, in which each of 60 workers' ports lost 5% of its packets.

**How it showed.** The input was mapped and shuffled again and again, for as long as the loss lasted.

**Cause.** One call that had not connected in 1.5 s cut a link. Each cut and each mending had both ends call all other workers, some of those calls failed by chance, and so the survey fed itself. Every cut moved partitions or dropped output.

**Fix.** A cut takes two failures in a row. No fixed number would do, since a larger or a lossier cluster beats it. So the leader notes *flukes*: failures that a success has followed, calls that connected late, and verdicts that proved wrong within 10 s.
The longer the longest recent fluke, the more failures it takes to cut a link, to exclude a worker, or to part a pair (`coordinator/src/cluster/flukes.rs`).

**Not taken.** To be slower to take a link back would also end the circle, but on a network that is lossy all over it would in the end exclude everybody.

**On the way.** `an_unconfirmed_copy_is_used_once_no_other_is_left_unless_it_is_known_to_be_gone` had passed only because its silent workers were soon taken for cut. That ended an attempt to join damaged copies, which kept repair from the sound one. No such attempt is now begun while there is a sound copy.

**Test.** `a_job_repeats_little_on_a_network_that_loses_packets` and `a_cut_is_still_found_on_a_network_that_loses_packets` in `sim`. In the lab, `a_job_ends_though_every_port_loses_packets` meters the slots under that fault; it is too small to show the circle.

**Cost.** A true cut between two workers is found after 3 s instead of 1.5 s, and after up to 27 s on a lossy network. A worker that reaches nobody is found as soon as before, unless there have been flukes.
