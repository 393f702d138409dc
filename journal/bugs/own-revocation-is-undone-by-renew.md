# A revocation without an answer was undone by `renew`

**How it showed.** An independent tester of the operator's tools had an operator revoke her own credential. That cuts her off before the
answer, so the command ended with status 4. The next `credentials renew` wrote a valid credential for her.

**Cause.** `renew` serves every holder who has a file, and `revoke` deleted the file only after an answer. Any lost answer, or Ctrl-C,
had the same effect.

**Fix.** `revoke` first renames the file to `revoking-NAME.pem`. It deletes that after the answer, and gives it its name back if it is certain that nothing has changed.

**Test.** `a_revocation_without_an_answer_is_not_undone_by_a_renewal`.

**Attack.** Another independent tester tried revocations that were refused, unreachable, interrupted and repeated. One that was given by its file must be repeated by name, as the guide now says.

**Cost.** A holder whose revocation was interrupted, and did not take effect, is no longer renewed. `credentials issue` lets her in again;
`--operator operator` makes a new `operator.pem`. Revoking one's own credential still ends with status 4.
