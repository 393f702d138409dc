# Many reducers dropped every worker

**How it showed.** With 82,000 partitions on two workers, both missed their heartbeats, were dropped, and were dropped again when
they returned.

**Cause.** For each new order a worker went over all of the job's tasks, and over all that waited, on the thread that sends its
heartbeats.

**Fix.** Running tasks are indexed by their ids. Waiting tasks stand in one line for each queue and user, of which only the heads
are looked at, and are found by their keys. With that mended the leader fell
behind instead. It searched all partitions for each copied part, and now looks the part up. It also dropped a worker that it had just
sent over 65,536 orders, and a worker may now be 524,288 behind. Neither of those has a test of its own.

**Test.** `an_order_is_taken_without_going_over_the_running_tasks` and `a_long_line_is_not_gone_over_for_each_task`, which count
processor time.
