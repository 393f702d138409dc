# An earlier batch's third copy waited for a night's commit

**Found by** a review of the wait for a night's commit.

**How it showed.** A home lacked a confirmed batch, and had one of the running night's. The confirmed one stayed at two copies for up to two minutes.

**Cause.** The leader compared how many blobs the home lacked with how many the night had added, and not which.

**Fix.** It counts only the night's own blobs among those that the home lacks. Those still wait, and have two copies meanwhile.

**Test.** `the_third_copy_of_an_earlier_batch_waits_for_no_nights_commit`.
