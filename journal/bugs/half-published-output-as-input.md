# A job counted a half-published output on S3 as its input

**How it showed.** An independent tester of the clients killed a client while it published an output on S3, and gave that prefix to the next job.
That counted 88,848 of 300,000 words, with status 0 and no warning.

**Cause.** An output on S3 is whole only if `_SUCCESS` exists, and Sluice's own listing did not look. It passed over all hidden names.

**Fix.** A delivery's vouchers are in its hidden folder from before its first change until after `_SUCCESS`. A listing that has such vouchers
for a prefix, and no `_SUCCESS` there, is refused. An output whose `_SUCCESS` a user has removed can still be read.
A folder directly inside the prefix, such as `variants.parquet`, is refused while the prefix has `_PUBLISHING` and no `_SUCCESS`.
Objects that are named one by one are read as they are, and each is whole.

**Attack.** Another independent tester killed an overwriting client at each of its 40 writing requests. The next job read the whole old output 14 times, was refused 15 times,
and read the whole new one 11 times. She found the way in through `variants.parquet`, and that the refusal had no advice for someone who has put her own objects at such a prefix.
Both are mended.

**Test.** `an_output_whose_delivery_was_cut_short_is_no_input`.

**Cost.** A job on such a prefix is refused until the delivery has ended or been repeated. Each prefix among the inputs takes one more request.
