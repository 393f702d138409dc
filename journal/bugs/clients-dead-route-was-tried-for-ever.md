# A client's dead route was tried again and again

**Found by.** Two independent tests that cut a client off from one worker.

**How it showed.** A download failed after 120 s if that worker was the fastest holder. Look-ups over the cut held the same user's night up for 36 to 51 s.

**Cause.** No cut with a client at one end was remembered. Each try booked the worker's port for 1.8 s, and a new request goes ahead of its user's jobs.

**Fix.** The slot table counts the failed tries of each user's machine with each worker, across requests. At three in a row the route is dead, and all that waits for it is handed back.
Downloads, look-ups and uploads prefer other workers for ten minutes, or until a transfer gets through or the worker joins anew. The dead routes of one machine together get one try after each pause of 5 s.
A pause for each route was tried first. It still held the job up when the client reached none of eight workers, since one route or another was always due.

**Test.** `a_client_that_cannot_reach_the_fastest_worker_uses_the_others` and `tries_over_a_clients_dead_routes_do_not_hold_up_her_job`.

**Cost.** A route that has healed may be used up to 5 s later than before, and ten minutes later if there is another.
