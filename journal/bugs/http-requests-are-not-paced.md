# HTTP requests were not slowed down

**How it showed.** One `curl` had 1,700 requests of an analyst answered in 0.8 s, and nothing limited the rate.

**Cause.** Only sessions were paced. The leader's quota refuses a request, but the handshakes, the relaying and the JSON are work for the
threads that also accept the workers' connections.

**Fix.** Every request with an analyst's credential counts for a millisecond and for the length of its answer, whatever its path. It waits
while she is in debt, as her messages do.

**Test.** `an_analysts_flood_of_requests_is_slowed_down`.

**Cost.** An analyst gets 200 answers a second from each scheduler, after a burst of 700.

**Left.** A handshake that no request follows is not charged.

An independent reader went through the fix and ran its test on an overloaded machine, and found no fault.
