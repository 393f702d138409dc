# One file put every worker out of the cluster

**How it showed.** A BAM file of 879 kB whose header names 150,000 samples took three of three workers out, one after the other.
Cancelling the job brought none back.

**Cause.** A receiver hangs up on a message of over 64 MiB, and no sender checked. The same report was then in every hello of the
worker, and only a session could have told it to drop the job.

**Fix.** The sender measures each message, in one place (`Sender::feed_or`). `protocol/src/size.rs` says for every kind of
message what happens instead: a list goes in halves, and anything else fails its own job or request with a reason that names the
limit. That match has no wildcard, so a new kind of message must be given an arm. A job's labels may take 8 MiB, which the mapper
checks for one split and the leader for all. Such a job now fails on one machine too.

**Test.** `a_job_with_too_many_or_too_long_names_of_samples_fails`,
`a_request_that_is_too_large_is_refused_and_its_session_goes_on`, and
`every_message_that_can_grow_has_something_to_do_if_it_is_too_large`, which goes over the samples that are made from the types.
