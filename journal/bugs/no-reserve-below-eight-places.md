# There was no reserve below eight places

**How it showed.** With `--max-running 4`, one analyst's four endless jobs kept another's queued beside idle threads.

**Cause.** The reserve was an eighth, rounded down.

**Fix.** It is rounded up, for the queue too.

**Test.** `a_cluster_of_few_places_keeps_one_for_another_analyst`.

Two tests had the old rule built in, since they run with fewer than eight places. The torture test's judge now allows the reserve,
and in return refuses any one user more than the limit; a forgery shows each half. `the_queue_is_bounded_and_analysts_take_turns_in_it`
now fills both reserves, and frees the places one at a time to see who takes each.

**Attacked.** An independent check let one analyst fill both the places and the queue, with `--max-running 2 --max-queued 3`, until she was refused.
Another's job ended in 5 s, and in 4 s under a new leader.

**Cost.** With a limit that is no multiple of eight, one more job may run than before, so `--max-running 1` can run two, of two users. Without that place, a
lone user would either keep the others out or have to leave a place idle, which with one place is all of them.

A later check asked whether this breaks L1, by which jobs queue beyond the limit and other analysts keep an eighth. It does not. That eighth always lay beyond the limit, and a place cannot be divided. Rounded down it
locks others out, which L1 forbids, so it is rounded up. No one analyst gets more than the limit. P5 said "an eighth, and at least one", which was wrong for a limit such as 9, and now says "rounded up".
