# Fast ports

**Problem.** One thread of a worker had its session, both sockets and both ciphers. So it carried about 7 Gbit/s each way at once, and its heartbeats queued behind its bytes. The target was 20.

| Option | Why not |
|---|---|
| A runtime of many threads. | Small transfers would wake other threads, and 400 workers on one host would have thousands. |
| Seal on the thread that reads the disk. | That thread also hashes, and is the slowest stage for a blob. A transfer that resumes has a new key, so the plain bytes must be kept anyway. |
| Several connections for one transfer. | The fence, the receipt and resuming all rest on one ordered stream. |
| A thread for each direction, which only long transfers on fast ports use. | One direction still has only one core. |

**Choice.** The last (`exchange/src/lanes.rs`). A transfer runs there whole, so the thread that checks the lease is still the one that makes the system call. The session can no longer stop that thread
by dropping a task, so a lease now also ends when its grantor is dropped.

Records are sealed in the socket's buffer and opened in the disk's (`records.rs`), and cross in larger batches. Their bytes are unchanged, which a test checks against `snow`.

## Measured

`sluice-lab bench fast-port --size 1GB`, on a quiet virtual machine with 32 cores of an AMD EPYC. The two builds took turns.

| | Before | After |
|---|---|---|
| Gbit/s each way at once | 6.7, 7.0, 6.4 | 16.1, 13.8, 14.3 |
| Gbit/s one way | 12.3, 12.9, 12.6 | 14.7, 13.0, 14.7 |
| CPU seconds of both ends for a GB | 1.34, 1.29, 1.37 | 1.04, 1.18, 1.11 |
| Those on the sessions' threads | 1.13, 1.09, 1.16 | 0.001 |
| Seconds to upload 1 GB in two copies | 5.1, 3.3, 3.3 | 2.5, 2.7, 2.4 |

Small transfers cost about the same. On a busy machine and at `opt-level` 1, `bench exchange --workers 100 --port-rate 10Mbit` made its 10,000 transfers with 34.9, 32.3 and 33.0 CPU seconds before,
and 34.9, 32.7 and 33.3 after. The two were not compared with 400 workers.

**The target is missed.** In a profile on another machine, the sending thread had 47% of the time and the receiving one 39%. AES was 16 points of each, and most of the rest was copying and the kernel.
So 20 Gbit/s needs the cipher and the socket on separate threads, at both ends.
