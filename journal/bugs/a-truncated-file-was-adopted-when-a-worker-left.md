# A truncated file was adopted when a worker left

**Found by** an independent record of clients' requests.

**How it showed.** `data adopt --shared` gave status 0 if one of the workers was killed while it hashed.

**Cause.** A file was refused only if every copy was found truncated, and that one was not read.

**Fix.** A copy that was not read has no say.

**Test.** `a_copy_that_was_not_read_does_not_vouch_for_a_truncated_file`.
