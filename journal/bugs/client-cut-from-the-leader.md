# A client that was cut off from the leader found none

**How it showed.** A client reached both followers, and they reached the leader. Its submission failed with "found no leader".

**Cause.** Followers only redirected. The leader [gives way](leader-cut-from-workers.md) for stranded workers, but must not for clients,
or an analyst could force elections.

**Fix.** If the leader refuses the connection, or has not greeted after 1.5 s while a follower still names it, the client asks that follower
for a tunnel (`server/src/tunnel.rs`). The follower checks her credential, connects to its leader, and from then on only carries bytes. The
client and the leader make their own TLS handshake through it, so revocations, limits and pacing apply as on any connection. Relaying
messages, as the HTTP API does, would have needed each of those a second time.

**Test.** `a_client_that_is_cut_off_from_the_leader_is_served_through_a_follower` in `survival`.

**Cost.** Each session of such a client takes about 2 s to open, and two of the follower's sockets. The control port has a new kind of opening.

**Left.** A client must know the address of a follower that it reaches. The Spark plugin has a dialer of its own, which asks for no tunnel.

An independent attempt had an analyst who was cut off from the leader upload, download and run a job. Her request for an operator's command was refused, and a
revocation ended her upload and shut her out. An operator's upload outlived the leader's death. A tunnel leads only to the leader's control port, and takes a credential to open.
