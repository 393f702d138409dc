# A request over the limit on memory was not refused

**How it showed.** An independent check found in the documents that a request whose lists take over 192 MiB ends its session. Its client would repeat it
until its timeout, and end in doubt, where a clean refusal is promised.

**Cause.** The request is not decoded, so the scheduler had no number to reply to.

**Fix.** The error keeps the message's first two numbers, which are its variant and the request's number. The scheduler refuses it as too large, and
the session goes on. The message is still charged like the longest.

**Test.** `an_analysts_request_is_not_decoded_beyond_a_limit_on_memory`. It took the end of the session as the sign that the request was not decoded, and
now takes the decoder's own refusal.

**Cost.** None.
