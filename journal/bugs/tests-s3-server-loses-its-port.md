# The tests' S3 server sometimes did not start

**How it showed.** In a full run on a very busy machine, `a_later_delivery_spares_each_of_many_input_prefixes` waited in vain for its S3 server,
before it had run Sluice at all.

**Cause.** The server's log was not kept, so this is likely and not proved. The test found eight free ports and let them go, and the server
needs seconds to take them all. Meanwhile the kernel can give one to any other test. In an experiment, 28 of 20,000 sockets were given one of
eight ports that had been let go, and none while the ports were held.

**Fix.** The test holds each port with a socket that is bound and does not listen. If the server exits all the same, the test fails at once
and shows its log.

**Test.** Every test in `s3.rs` starts its server in this way. None forces the collision, and no limit or assertion was loosened.

**Left.** Nothing. Three scripts in `known-issues/` also let their ports go, and tests in `s3.rs` have since replaced them.
