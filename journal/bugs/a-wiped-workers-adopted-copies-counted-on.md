# A wiped worker's adopted copies counted for three more seconds

**Found by** `checker.nights --mornings`, once.

**How it showed.** A rack was destroyed and started again. `data ls` showed two copies of a file that had one, so the check stopped the other rack, and a night waited.

**Cause.** A worker that joined was not asked about its copies within three seconds of its last answer.

**Fix.** It is asked at once.

**Test.** `a_worker_that_joins_again_is_asked_about_its_adopted_copies_at_once`.
