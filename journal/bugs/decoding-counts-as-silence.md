# The leader took its own delay for a session's silence

**How it showed.** On a busy machine the leader now and then hung up on `an_analysts_request_is_not_decoded_beyond_a_limit_on_memory`, which had been made to try again.
Seven long requests of one analyst at once show it on any machine.

**Cause.** A session's heartbeats lie unread while its message waits for its turn or is decoded, and a request counted as a sign of life only from when the
leader began on it. So three seconds of the leader's own work ended the session. The test also encoded its requests on the thread that sent its heartbeats.

**Fix.** A session says when it has a whole message of 256 KiB or more, and counts as heard until that is decoded. It is also heard at the end of a request that took the
leader long. The test encodes its requests first, and fails at any hang-up.

**Test.** `a_session_is_not_silent_while_its_long_message_waits_to_be_decoded`. The strict form of the other test passed on one core beside fourteen busy loops, in one run.

**Cost.** A node that dies just after it has sent a long message is missed that much later.

**Left.** A leader whose thread does not run for three seconds sends no heartbeat either, so its nodes connect again.

An independent attempt to break this found the test as strict as it first was, but saw it fail in about one run of thirty on two busy cores. A message that is being decoded also keeps its thread from
the other sessions there, the workers' among them, and that still counted as their silence. Time in which an analyst's message has been decoded for over half a second now counts toward no session's timeout.
A dead node is missed later by that time alone, and the holding of slots still goes by when a node was really heard. The test then passed 144 such runs of 144.

A second reader found that this had no bound. Analysts are paced by the length of their messages, so on a slow machine several could keep one being decoded at all times, and a dead worker
would never be missed. At most 12 s of a silence are now excused. `a_dead_worker_is_missed_even_if_messages_are_decoded_without_a_break` shows it on the leader alone.

With real processes, eight analysts kept sending requests of 450,000 inputs to a leader that shared two cores with busy loops, on a loaded machine. A paused worker was missed after about 11 s, and after about 20 s
when the leader was starved further. But the sessions of the living workers also broke now and then, and were opened again, so such analysts still [cost time](../../docs/reference/limits.md).
