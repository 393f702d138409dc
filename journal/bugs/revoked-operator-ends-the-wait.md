# A revoked operator ends the wait for the workers

**How it showed.** In an independent review of rights, a rollback lost an operator's revocation while the workers that knew of it were down. She drained those, and was then served.

**Cause.** Any operator could drain during the wait, since that is the only way to go on without lost workers.

**Fix.** Such a drain takes a credential whose name has the start's random number, so only the holder of the authority's key can have it. `admin drain` issues it by itself if that key lies beside the user's credential.
Asking for one that was issued after the start would have compared two machines' clocks.

**Tests.** `an_operator_whose_revocation_may_be_lost_cannot_end_the_wait` and `only_the_holder_of_the_authority_goes_on_without_workers_that_may_know_of_a_revocation`.

**Cost.** If half of the workers are lost at a cold start, the cluster goes on only with the authority's key.
