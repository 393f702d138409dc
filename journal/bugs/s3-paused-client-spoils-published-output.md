# A paused client spoiled another's output on S3

**How it showed.** A client was paused for a minute while it published. Another took over and finished, and the first
then wrote its VCF beside the other's index and `_SUCCESS`.

**Cause.** The claim had no owner and was never looked at again, and nothing stopped the loser's requests.

**Fix.** A check before each request is not enough, since the pause can come after it. So the store does the refusing.
Every write, that of `_SUCCESS` too, is the completion of an upload that is recorded in the bucket, and whoever takes
the claim first aborts the uploads of all others. Every deletion has `If-Match`, and `_SUCCESS` has a random line so
that no two have one ETag. Objects that the new output has too are replaced and not deleted. The claim names its holder,
is renewed, and is taken over and released conditionally.

**Test.** `a_delivery_that_has_lost_its_claim_can_neither_write_nor_delete` holds up a request of each kind until
another delivery has won.

**Attacked.** An independent check paused a `data get --overwrite` at each of its first 32 writing requests, which reach
past the release of its claim, and held that request back until another delivery had succeeded. Each time the prefix
ended with `_SUCCESS` and exactly one data set's files. The paused client failed in 26 runs. In three it had not begun
and replaced the other's output, and in three it had published first.

**Cost.** `_SUCCESS` is no longer empty, and publishing takes a dozen more requests. Of two deliveries at once with
`--overwrite`, the later now fails instead of taking its turn. One gap was left, because an ETag stands for content:
[a late deletion could hit the same bytes](s3-late-deletion-hits-the-same-bytes.md).
