# A job counted a half-published output on S3 as its input

**How it showed.** An independent tester of the clients killed a client while it published an output on S3, and gave that prefix to the next job.
That counted 88,848 of 300,000 words, with status 0 and no warning.

**Cause.** An output on S3 is whole only if `_SUCCESS` exists, and Sluice's own listing did not look. It passed over all hidden names.

**Fix.** A delivery's vouchers are in its hidden folder from before its first change until after `_SUCCESS`. A listing that has such vouchers
for a prefix, and no `_SUCCESS` there, is refused. An output whose `_SUCCESS` a user has removed can still be read.
The listing sees no vouchers if it is of a folder inside that prefix, or if objects are named one by one.

**Test.** `an_output_whose_delivery_was_cut_short_is_no_input`.

**Cost.** A job on such a prefix is refused until the delivery has ended or been repeated.
