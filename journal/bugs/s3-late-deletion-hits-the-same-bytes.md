# A late deletion on S3 hit the next delivery's object

**How it showed.** A delivery's request to delete an old part was held up. Another delivery took the prefix over and wrote the same bytes under that name. The
request then arrived, and `_SUCCESS` stood beside an output that lacked the part.

**Cause.** The deletion was conditional on the ETag, and an ETag stands for content.

**Fix.** There were three ways. The winner could vary its ETags, but a small object has only one way of being cut into chunks. The loser could first replace the
object with random bytes, by an upload that the winner can abort, and delete those; but then an object would exist that is not whole. We took the third, a
lease that the store enforces. Each deletion is presigned to expire after 20 s. The client then writes a notice of that time, checks its claim, and only then sends
the requests. Whoever takes the claim later finds the notice, and waits until the store's own clock, which it reads from an object that it writes, has passed that time by 5 s.
A client that had a try go unanswered waits likewise before it goes on. `client/src/s3_deletion.rs` has the argument.

A sibling was found by reading: a client that failed to complete `_SUCCESS` deleted its objects while that request could still arrive. It now aborts its uploads first.

**Test.** `a_late_deletion_spares_the_winners_object_that_has_the_same_bytes` and `a_success_that_arrives_while_a_failed_delivery_clears_up_does_not_appear`.

**Cost.** Only when the old output has names that the new one lacks: a few more requests, and a wait of about 25 s after a deletion that was not answered. The claim is checked once for 256 deletions
in place of once for each. A bucket whose policy forbids presigned requests refuses such an overwrite.

**A second fix.** A store that checks no signatures lets nothing expire, and so had the old gap. Whoever waits for a notice now also sends an expired request of its own, to delete an object that does not exist. Unless the store refuses
that, the notice stays. It lists the names and ETags of its deletions, and a delivery that would publish one of those is refused before it changes any object. Other deliveries go on. A paused client removes its notice once it has its answers.
The test is `a_store_that_checks_no_signatures_gets_no_object_that_a_late_deletion_could_hit`.

It costs up to 8 s whenever a notice is found. On such a store, the notice of a killed client or of an unanswered request stays until a user removes it, and until then the same bytes cannot be delivered under the same name.

**Left.** A store that refuses expired requests must carry out one that it has accepted within 5 s of its expiry. One that does not must give ETags that follow from an upload's chunks, or that never repeat.

An independent attempt to break the fix recorded the traffic. The server of the tests answers the late deletion with "Request has expired", where it carried out that of the old code.

An attempt on the second fix found that one "503" for the expired request made a sound store pass for one that lets nothing expire, so that a delivery was refused. The refusal of a later try now counts.
The test is `one_busy_answer_does_not_make_a_store_pass_for_one_that_lets_nothing_expire`.
