# Workers lose the cluster once all schedulers have moved

**How it showed.** An independent tester of the operator's tools found it. Three schedulers were replaced one by one at new addresses, as the guide says.
After the next election all workers were down until they were restarted with the new addresses. Nothing is lost.

**Cause.** A worker knows only the addresses in its `--cluster`, and that of its last leader.

**Fix.** The leader sends each worker the schedulers' addresses after its welcome, and again when one changes. The worker stores those that it was not given, together with its `--cluster`, and ignores them
once that differs. Otherwise a worker that was pointed at restored schedulers could go back to the old ones.

**Test.** `workers_follow_schedulers_that_have_all_moved_until_they_are_given_others`.
