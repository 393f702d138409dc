# Requests just under the limit on memory dropped every worker

**How it showed.** In an independent check, an analyst sent plans of 1.6 MB on 30 sessions at once. Each named 800,000 data
sets, and so was just within the limit on decoded lists. The scheduler grew by 770 MiB, and both workers lost their sessions.

**Cause.** A message was paced by its length alone, unless it was refused. It was also charged only after it was decoded,
so every session had one for free, and the threads that decode them serve the workers too.

**Fix.** A message counts for at least a third of the memory of its lists. It waits for its user's debt after it has arrived and
before it is decoded, and one user's messages of over 256 bytes take turns. An analyst's hello, which is not paced, may have 64 KiB.

**Test.** `a_message_that_swells_is_paid_for_before_another_session_is_decoded` and `an_analysts_hello_is_short`.

**Cost.** None for a sound request: the longest lists cost as much as the longest message.
