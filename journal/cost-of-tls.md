# The cost of TLS

The data port has since [left TLS for Noise](kept-connections.md). The control ports are as described here.

**The problem.** Each transfer is a new connection, and in a large shuffle most carry about 15 kB. A handshake with a
chain of certificates and a post-quantum key share would be a good part of that, and large enough to look like a
transfer at the switch.

**The choice.** TLS 1.3 with rustls and ring: X25519, AES-128-GCM, one ECDSA P-256 certificate each way (browsers do
not take Ed25519, and the web port shows the same one), no chain, no list of authorities, no tickets. The role and the name
are one URI in the certificate. With the longest name the three flights are **174, 740 and 567 bytes**; a test keeps each
under 1,000. The price: no post-quantum key exchange, and no expiry or revocation short of a new authority.

**Measured** with the example `loopback` in `exchange` (last in `ddf294e`), one socket thread an end, two runs on a busy
machine of 32 cores (load 8 to 13). CPU is for both ends, with a copy and a checksum at each.

| | plain | TLS |
|---|---|---|
| 4 GB, fence 4 MiB | 15.8, 16.9 Gbit/s | 16.6, 17.4 Gbit/s |
| 4 GB, fence 256 KiB | 21.8, 21.7 Gbit/s | 14.3, 13.5 Gbit/s |
| 4 GB, fence 128 KiB | 14.1, 13.0 Gbit/s | 12.5, 10.8 Gbit/s |
| CPU for a GB | 0.84 to 1.11 s | 1.17 to 1.67 s |
| 15 kB: stage to ready, median | 0.18, 0.21 ms | 1.02, 0.84 ms |
| 15 kB: grant to drained, median | 69, 81 µs | 120, 82 µs |
| 15 kB: CPU | 0.33, 0.38 ms | 1.32, 1.04 ms |

That TLS beats plain text in the first row was not looked into; runs of one build differed by up to a quarter.

The handshake adds under a millisecond and is over before the grant, so it costs no slot time. Resumption was not
tried: a pair of workers may meet only once, and a ticket is payload that comes after the handshake.

**In the benchmarks** (three runs each, every run on its own virtual machine of 8 cores), `nightly` took 54.7 to 56.4 s with TLS and 53.4 to
54.7 s without; `exchange` 191 to 195 s with and 182 to 200 s without, where the machines differ by more than TLS does.

**What did not pay.** rustls reads 4 kB a system call, which looked like the limit at 10 Gbit/s. A buffer of 64 kB beneath
it gave 14.8 to 16.7 Gbit/s behind the small fences, but 14.4 and 17.9 behind the large one that a fast port gets: no
gain where it mattered. It was taken out.

**A wrong guess.** rcgen's default key is P-384, not P-256. Every handshake failed until the curve was named.
