# A folder's reader who got another login name missed withdrawals

**Found by** a review of the fix for each user's deliveries.

**How it showed.** Her next changes listed every sample, and none of those that had left since her last.

**Cause.** A name without deliveries was taken for a new reader's.

**Fix.** Nothing tells the two apart, so a user's first changes are refused if a sample has left since another's delivery. She gives `--user` or `--since`. A reader who really is new must then give `--since none` once.

**Test.** `a_reader_who_gets_another_name_misses_no_withdrawal`.
