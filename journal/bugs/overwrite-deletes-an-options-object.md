# `wait` with `--overwrite` deleted the job's reference on S3

An independent tester of the clients found it.

**How it showed.** `data get` had delivered a reference to a prefix. After `submit variants --reference PREFIX/ref.fa`, the command
`wait -o PREFIX --overwrite` deleted it, with status 0. `run` refused the same, and so did `wait` for a folder.

**Cause.** The URL in an option is replaced by the path of a cached copy before the submission is parsed. It was compared only with
that command's own `-o`, so the leader never heard of it.

**Fix.** The submission keeps the replaced URLs among the paths that its job reads. They now reach the leader as any other input does.

**Test.** `a_later_delivery_spares_an_object_that_an_option_of_the_job_names`.

**Attack.** Another independent tester spelled the URL in three other ways, and a later `fetch --overwrite` spared the object each time.

**Cost.** One more request to S3 at a submission, for each prefix that its options name.
