# `wait` takes an untrusted certificate for an outage of S3

**Found by** a review of the fix for outages that began before `wait`.

**How it showed.** It kept trying, and printed a TLS error each time, until it was interrupted after 22 s.

**Cause.** This is from reading. `is_outage` does not tell such an error from a failed connection.

**Fix.** None yet.

**Test.** None.
