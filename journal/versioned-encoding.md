# An encoding that can evolve

**Problem.** Messages were postcard, which writes no names or tags, behind one version byte that people had to remember to
raise. They changed twice without it. The log, the snapshot and the workers' folders had no version at all, and a scheduler
that could not decode its file set it aside as damaged. The Spark plugin echoed whatever version it was greeted with. Nodes
must also be replaceable one at a time under a running job.

**Options.** The types had to stay plain serde types, which ruled out Protocol Buffers without a measurement. We encoded and decoded the real
messages in each candidate: the seven of one transfer (two `Prepare`, two `Grant`, `Ready`, `Drained`, `Stored`), a heartbeat, and a map
output of 400 segments. Bytes include the frame's length. Times are the best of 15 rounds on a busy 32-core machine.

| format | one transfer | heartbeat | map output |
|---|---|---|---|
| postcard, as before | 157 B, 0.56 µs | 15 B, 0.04 µs | 6,089 B, 20 µs |
| **postcard at a negotiated version** | 157 B, 0.63 µs | 15 B, 0.03 µs | 6,089 B, 19 µs |
| MessagePack, fields by position | 353 B, 1.30 µs | 30 B, 0.08 µs | 7,248 B, 22 µs |
| MessagePack, fields by name | 491 B, 1.71 µs | 47 B, 0.11 µs | 23,296 B, 64 µs |
| CBOR, fields by index | 309 B, 1.76 µs | 23 B, 0.12 µs | 9,358 B, 46 µs |
| CBOR, fields by name | 473 B, 4.76 µs | 47 B, 0.39 µs | 23,400 B, 179 µs |

CPU decides nothing: at 5,500 transfers a second the worst is under 3% of a core. Bytes do. Every self-describing format at least
doubles a transfer's control traffic, from 6.9 Mbit/s at that rate to between 13.6 and 21.6.

Their advantage is that an old reader can skip an unknown field, and that is not what we need. A scheduler that skips a field
of a log entry computes another state than its peers, and a worker that skips a field of a task computes another answer. An unknown
variant cannot be skipped at all. So we would have needed a negotiated version anyway, and with one the tags add nothing.

**Choice.** As in Kafka's protocol, the two ends agree on a version and each new field says in which version it came. The log moves to a new
version only when all schedulers speak it, as etcd's cluster version does. [`encoding.rs`](../crates/protocol/src/encoding.rs) has the rules.

**Costs.** A caller now waits for the other end's greeting before its first message, which is one more round trip for each session and
none for a transfer. The version reaches a field through a thread-local variable, because serde cannot pass context down. Forgetting
to mark a field would be a silent disaster in this format, which is why the golden test matters more than it would with tags.

**Golden bytes without hand-written samples.** A list of samples is out of date as soon as someone adds a variant. We considered
`serde-reflection`, but it names types without their parameters, and the protocol has several different `Result`s. So a small deserializer
invents a value for each variant from the derived code itself. Each line shows the field names as well as the bytes, because swapping
two fields of one type changes no sample's bytes.

## The first real change of version

Version 3 counted as unreleased, so several changes added fields and variants to stored types without marking them. A cluster
that had been written a few hours earlier then no longer decoded, although old outputs were meant to stay fetchable. The test of
that had made its own old parts, and never started from an old disk.

Speaking both versions would have meant marking every new message, for a rolling upgrade from a build that was never released.
So connections need version 4, and only stored bytes may still be of version 3. Four fields are marked, and two variants moved to
the ends of their enums. A test checks that every stored line of version 3's golden file is still produced.

That was not enough. A fixture written by the old program showed that its outputs still could not be fetched, because a job's
options are stored with its output and opened again to learn the format. `variants` had added a field to a part of them that is in
postcard, which no golden file covers. Only the fixture guards that, so it has a job with a sheet, regions, sites and genotypes.
