# Expiring, renewing and revoking credentials

**The problem.** A credential was valid for ever, and all workers shared one. A lost laptop meant a
new authority and a stop of the whole cluster.

## Where a revocation is enforced

| option | why not, or why |
|---|---|
| Signed revocation lists, copied to every node | The operator has to reach a thousand machines, and TLS looks at the list only in a handshake. |
| Credentials that last minutes, from an online authority | It puts the authority's key on the cluster, and still takes minutes. |
| The leader closes the sessions | It misses Raft connections, the web port, and a revoked leader. |
| **A check in the stream, at every read and write** | One place covers sessions, Raft and HTTP. It costs a look-up in a set and a reading of the clock. |

The list is in the Raft log. Each scheduler copies it from its own state, and the leader sends the
schedulers' part of it to the workers. Every node also keeps it in a file. Without that, a restarted
scheduler would accept a revoked peer during its catch-up, which is when it trusts peers most.

The data port needed no change. Its keys come from the leader, and a transfer is aborted when the
session of either end ends. A revoked leader needed none either: its peers stop reading from it, and
elect another.

## Smaller choices

- **The expiry time is the upper half of the serial number.** The TLS library checks a certificate's
  dates in the handshake but does not expose them, and open connections need them too. This saved
  depending on a second X.509 parser.
- **Revocation is by serial number, and the authority's folder records who got which.** Revoking "all
  that Ada was issued before now" would have needed no record, but would trust two clocks to agree.
- **Renewal is replacing a file.** A thread looks at it every two seconds. Nodes could renew
  themselves only with the authority online, and a thief could then renew too.
- **The shared `worker.pem` and `scheduler.pem` remain,** for a first cluster and for machines that
  come and go. `sluice cluster up`, the lab and the Slurm script give each node its own.
- **Wall clocks now matter a little.** Credentials used not to expire so that no clock could split a
  cluster. They still have no start time, so only a clock that is past the expiry does harm, and only to its own node.

## Reading a flood slowly

The quotas refuse a request only after it is decoded, so a client that ignored refusals could keep the
leader's thread busy. Refusing by the frame's length would need the request's number, which is inside
it. Instead a session whose user is over her allowance is not read for a while, which also covers
heartbeats and reports.

## Nodes that all expire on one day

An installation issues every node's credential within an hour, so a year later the whole cluster stopped. The only warning was in the nodes' logs.

Renewing them by itself would need the authority's key on the schedulers, and then a stolen scheduler could not be revoked. So nodes' credentials last for over ten years, and revocation is what ends a stolen one.
Each is also a week longer than the one before, modulo a year, so the first expiry costs one node.

Schedulers export the end of their own credential, for an alert. The workers' could have been read from their sessions, but a session goes on under the old credential after a renewal, and the alert would
have stayed on for a month. Instead the workers' last a year longer than the schedulers', and `renew` replaces all.
