# After a full disk, a revocation could revoke nothing

**How it showed.** An independent tester of the operator's tools found it. `credentials issue` met a full disk, and was repeated. `credentials revoke` then
succeeded, but the holder was still served. In other runs it could no longer read `issued.txt`.

**Cause.** The failed write left the beginning of a line, and the next line was added to that. A few digits made a valid line with a wrong serial number.

**Fix.** A failed write is undone. If a crash leaves a fragment all the same, readers pass over it, and the next writer cuts it off under a lock.
No credential exists for it, since the record is synced first. New lines always begin on a line of their own.

**Test.** `a_record_that_was_cut_short_does_not_hide_the_next_credential`.

**Attack.** Another independent tester tried a full disk at four places in a line, and 60 issues at once, and no line was lost. But a line that was cut from outside was now passed over,
so that its credential escaped a revocation. `revoke` therefore also takes the holder's present file, as `a_holders_present_credential_is_revoked_though_the_record_has_lost_its_end` shows.

A third tester found what is left: if a line is cut from outside and its holder is then issued another credential, the lost one escapes a revocation.

**Cost.** None.

**Since then.** This has been redesigned: [a right is checked at every use](../rights-at-every-use.md).
