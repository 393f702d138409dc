# A data disk that vanished or hung got its files no stand-ins

**Found by** an independent test of the promises about copies.

**How it showed.** For 100 s after its disk had gone a file was shown with two copies. With a hung disk it was shown with one, and got no stand-in.

**Cause.** The leader asked about copies every five minutes. And the review of stand-ins ran only after events, which an unanswered question is not.

**Fix.** Each worker watches the copies that it has called sound, and has the leader ask again. The review runs whenever any copy is in doubt.

**Test.** `a_copy_that_vanishes_unread_gets_a_stand_in_which_adopting_again_does_not_end`, and `a_file_gets_a_stand_in_when_a_holder_stops_answering_about_it` in `coordinator`.

**Cost.** Up to 500 calls of `stat` a second on each worker, and one read of each data disk every 30 s.
