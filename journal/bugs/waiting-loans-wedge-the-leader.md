# Waiting loans wedged the leader

**How it showed.** With one waiting loan in each of 2,000 sessions, the leader's thread was always busy, workers were dropped,
and no job ended.

**Cause.** Every event, even a heartbeat, looked for the next transfer, and for each client's flow that went over all earlier
flows.

**Fix.** A heartbeat no longer looks, and one pass gathers the reserved ports as it goes. The time that any other message of an
analyst takes is measured, and slows the reading of her sessions.

**Test.** `thousands_of_waiting_borrowers_cost_the_leader_little`, which counts processor time.
