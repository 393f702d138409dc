# In Python a job stood for one of a cluster that was made anew

**How it showed.** An independent tester of the clients ran `cluster down` and `cluster up` in one folder under an open Python session.
An old `Job` then gave the table of the new cluster's job of that number, without an error. The same tester saw that `remove()` did not take
the token with which `UnknownOutcome` says to repeat it.

**Cause.** [The earlier fix](python-job-of-another-cluster.md) knew a cluster by its address, and a new cluster counts from 1 again.
The Rust client keeps the cluster's id, but each call from Python is a new process.

**Fix.** `submit`, `status`, `wait` and `cancel` print `cluster_id`, and every command takes it as `--cluster-id`. The client compares it in
each session, before it sends a request, so nothing is cancelled, submitted or fetched on another cluster. A `Job` keeps the id, and gives it with
each call, also as an input. `remove()` takes `token`.

**Test.** `test_a_job_is_not_taken_for_one_of_a_new_cluster_in_the_same_place` and `test_a_removal_is_repeated_with_its_token`.

**Attack.** Another independent tester kept jobs through an upgrade, a replaced scheduler, restores, rollbacks and schedulers that were started empty. Each gave its own table or an error.

**Cost.** There is one more option, and one more field of JSON. `cluster.job(7)` still contacts nobody, so that it can wait through an outage. It
belongs to the cluster that first answers about it.
