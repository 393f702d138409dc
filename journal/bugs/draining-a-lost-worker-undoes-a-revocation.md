# Draining a lost worker undoes a revocation

**How it showed.** In an independent review of rights, two of three workers had stored a revocation. After a rollback one of them was off and the other was lost. The operator drained the lost one, as the refusal advised, and the revoked analyst was served.

**Cause.** The half was taken of a roster that the drain had shrunk, so the worker that had missed the revocation was enough.

**Fix.** The catalog notes who counts when the doubt arises. A drain after that only means that the worker is not waited for.

**Test.** `draining_a_lost_worker_does_not_end_the_wait_for_another`.

**Cost.** If fewer than half come back, each of the others must be drained. Version 7 stores the names until the doubt ends.
