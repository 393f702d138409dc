# `wait` takes an untrusted certificate for an outage of S3

**Found by** a review of the fix for outages that began before `wait`.

**How it showed.** It kept trying, and printed a TLS error each time, until it was interrupted after 22 s.

**Cause.** `is_outage` did not tell such an error from a failed connection.

**Fix.** An endpoint that has never answered is not waited for if its certificate is refused. One that has answered before still is.

**Test.** `wait_does_not_take_an_untrusted_certificate_for_an_outage`.
