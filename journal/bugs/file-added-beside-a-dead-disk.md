# A file that was added beside a dead disk stayed at one copy

**Found by** an independent test of adoptions under disk faults.

**How it showed.** A file was added by name while one holder was up without its data disk. It got no stand-in, and its second copy was never looked for.

**Cause.** The search for missed copies and the rule for stand-ins went only by the workers that were down.

**Fix.** A worker that cannot vouch for its listing is asked again until it can, with pauses of up to 17 minutes. While a data set has such a search, its files get stand-ins as if a worker were down.

**Test.** `a_file_that_is_added_while_a_holder_lacks_its_disk_gets_a_stand_in_and_then_its_copy`.

**Cost.** An empty folder on a worker looks like a missing disk. While it stays empty, single copies in a data set of pairs keep stand-ins.
