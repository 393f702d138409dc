# A short outage of S3 ended a command

**How it showed.** In an independent check S3 answered 503 for five seconds. `sluice run -o s3://...` gave up after one, with status 1, which says that repeating will not help. Nothing was lost.

**Cause.** The client made each request with the library's six quick retries and no more. That held for all of its requests: the checks before a job, the listing of input, the copy of a reference, and each step of a delivery.

**Fix.** In a command, a request that meets an outage is repeated until it is answered. This is in the one function that makes requests. To others the command then seems paused, which a delivery already had to survive.
To begin the delivery afresh would have needed the right to overwrite its own remains. An outage is a status of 408, 429, 500 or 502 to 504, or a failed connection after S3 has answered this process. So a wrong key, bucket
or endpoint is still reported at once. The wait blocks its thread, so the command tells it of signals separately. Workers are unchanged.

**Test.** `a_delivery_waits_out_an_outage_at_any_step_and_can_be_interrupted` fails without the fix. Its outages begin at the first listing, at the start of an upload, at the claim and at `_SUCCESS`, each with a lost answer.

**Cost.** A store that answers 500 for good is reported only after 30 minutes, though the command shows the error from the start. The end of those 30 minutes has no test.
The requests that discard an upload wait too, so during an outage the command of a failed or cancelled job ends only when S3 is back, at a signal, or after that time.

**Left.** A command whose very first request finds no connection fails at once, since that looks like a wrong endpoint ([but for `wait`](wait-gave-up-on-s3.md)). Requests for tags and for lists of uploads do not wait, since they are optional and stores refuse them in many ways.

An independent attempt to break the fix began an outage for one command at its claim, at the completion of a part and of `_SUCCESS`, at the deletion of the old `_SUCCESS` and at the release of the claim, with the request carried out or not.
A rival with `--overwrite` published meanwhile, if need be after the claim's minute. In all ten runs the rival's output stayed whole and nothing else was left. The first command succeeded only where it had published before the rival came.
In two of the runs SIGTERM ended the wait, within ten seconds on a busy machine.
