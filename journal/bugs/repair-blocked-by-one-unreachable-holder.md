# One unreachable holder blocked all repair

**How it showed.** One worker was lost and another cut off from the rest. After 90 s most blocks on healthy workers
still had one copy.

**Cause.** Failed copies went back on top of a stack, and filled the window of copies under way.

**Fix.** Blobs take turns in a queue, and one that has failed waits half a second. Holders that are out of reach are
passed over. One worker can be an end of only a quarter of the copies under way, so a stuck sender or receiver that
nothing has noticed cannot fill the window either.

**Test.** `a_holder_that_no_worker_can_reach_holds_up_no_other_repairs`.

**Attacked.** Of six workers, an independent check destroyed one, cut one off from the others, and slowed a third one's
link to 100 kbit/s. All 67 blocks of 64 KiB whose only copy was on a healthy worker got a second one. That took 142 s,
so repair got on, but slowly.

**Cost.** The window is four times as large. The slots that repair may use are the same.
