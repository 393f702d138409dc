# A long error dropped workers for ever

**How it showed.** A bad read with a name of 20 MB gave an error of 80 MB. Each worker that reported it lost its session, and the
job never ended.

**Cause.** Reasons were shortened only at the leader, after they had crossed.

**Fix.** A node shortens every reason to 8 kB as it queues the message (`ToLeader::shorten_reasons`).

**Test.** `an_error_that_quotes_a_huge_name_fails_its_job`.
