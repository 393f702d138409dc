# Old data is read by frozen types

**Problem.** One set of types described versions 3, 4 and 5, on the wire and on disk. Each field that came later had a `since::` marker, and each that went stayed as a dead
field. Version 5 was in use while it was still being changed, so new states hid in spare values: bit 63 of a ledger's weight, the highest nonce, a worker's name
listed three times. Two rules of replay asked whether the cluster had a secret, to learn which version had written the log. The next changes were to touch most stored types at once.

**Options.** None has a cost that could be measured, so they were only weighed.

| option | why not |
|---|---|
| Go on with markers | A marker can add or drop a field. It cannot split a type, or move a state out of a spare value. |
| Convert the disks once, with a tool | Backups stay old, and a log cannot be rewritten on one member while the others compare its entries. |
| Freeze the old state machine whole, replay, and convert the result | It is exact, but copies the whole catalog crate, and one log has entries of several versions. |
| Freeze every type that old bytes pass through | About half of them have never changed, and their copies would only be noise. |
| **Freeze those that have changed or are about to, and pin the rest** | Chosen. |

**Choice.** Connections speak only version 6, so this upgrade stops the cluster. `crates/catalog/src/migrations/` has one frozen type for versions 3 to 5, with the markers, and a
conversion for each. The test `golden` samples the frozen types, which name unchanged live ones, and compares them with the released files. So a live type cannot change unnoticed.

An old batch is applied by `migrations::replay`, which tells the state the batch's version for as long as that takes. The version is not stored: a snapshot that is taken in the middle
of an old log needs none, since each later batch begins with its own. We first thought of a change that wraps an old one. It would have been a variant of the live enum that must never be written.

A job's fingerprint was a hash of live types "at version 3", which only worked through the markers. It is now taken of named fields, and a test has its bytes.

**What went wrong.** The first frozen copies lost two `rename_all` attributes. That changes no byte, but the test compares names too, and failed, as it is meant to for a renamed field.
