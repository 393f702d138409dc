# Workers lose the cluster once all schedulers have moved

**How it showed.** An independent tester of the operator's tools found it. Three schedulers were replaced one by one at new addresses, as the guide says.
After the next election all workers were down until they were restarted with the new addresses. Nothing is lost.

**Cause.** A worker knows only the addresses in its `--cluster`, and that of its last leader.

**Fix.** None was tried. The leader would have to tell the workers its peers' addresses, which changes the protocol, and this was found too late for that.

**Test.** `known-issues/workers-lose-schedulers-that-have-all-moved` is expected to fail.
