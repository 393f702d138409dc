# The repeat of an upload was told too soon that its file was lost

**How it showed.** One of 210,000 runs of the simulator failed (`expiry`, seed 1104372, on 12c2300b). Just after a rollback, with two of six
workers joined, a command's own repeat of `data put` was hung up on with "no worker has all of it any more". A third worker had it.

**Cause.** The catalog may lack a block's latest copies, and the leader took what it knew so far for all.

**Fix.** It gives that reason only once it has settled and every worker is up. Before that it hangs up without one, and the client tries again.

**Test.** `an_upload_is_not_called_lost_while_a_worker_that_may_have_it_is_yet_to_come`.

**Cost.** While a worker is down, such a command ends in doubt without that reason. A repeat with its token is told.
