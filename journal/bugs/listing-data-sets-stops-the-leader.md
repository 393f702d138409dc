# Listing the data sets stopped the leader

**How it showed.** With 300,000 adopted files, a thousand requests for the list, 7 kB in all, stopped the leader for 28 s.

**Cause.** A request was charged an estimate, and this one's left out the adopted files. Those of a status, a trace and a drain
left work out too.

**Fix.** The server measures the processor time of each request of an analyst, and the leader charges whatever its estimate
missed. That covers every kind of request, also over HTTP. It is processor time so that a busy machine costs her nothing.

**Test.** `a_request_is_charged_what_it_was_measured_to_take`.
