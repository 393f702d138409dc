# Many kept runs made the leader drop healthy workers

**How it showed.** After one job with `--split-size 1`, ordinary jobs over that file made the leader drop workers again and again.

**Cause.** Each kept run that does not join a neighbour on its worker becomes an attempt, and giving up an attempt took one place
in an outbox of 65,536.

**Fix.** The runs of tiny splits are not kept. An offer has at most 16,384 runs, which also bounds many small files. The scheduler
sends a row of `Abandon` orders as one message.

**Test.** `kept::those_of_tiny_splits_are_not_kept`, `neither_the_inventory_nor_an_offer_grows_with_the_kept_runs` and
`any_number_of_abandoned_attempts_take_one_place_in_each_outbox`.

**Cost.** Runs beyond the offer are mapped again. The protocol has a new message.
