# One request took gigabytes

**How it showed.** A plan of 16 MiB that named 8 million data sets took 2 GB before it was refused. At 40 MiB every worker lost
its session. Followers could be reached too, by a relayed request.

**Cause.** Only the length of a frame was bounded, and two bytes can decode to two hundred.

**Fix.** An analyst's messages are decoded through `protocol/src/weighed.rs`, which adds up the size of every element of every
list, whatever its type. Her first message may take 64 kB and a later one 192 MiB. A message that is refused so is charged like
the longest. The largest job still fits.

**Test.** `an_analysts_request_is_not_decoded_beyond_a_limit_on_memory`.
