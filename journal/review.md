# An independent review

Someone who had written none of the code read the leader, and most of the worker, exchange, client, scheduler and
consensus, looking for what the storms leave out. Each fault below was first shown by a test that failed. No wrong answer,
lost data or overrun slot was found. What was found stopped the cluster, or a job.

| Fault | Now |
|---|---|
| A job that claimed a file of exabytes entered the log if no worker was up. Cutting it into pieces took all of the leader's memory, as it would have each successor's. `plan` did the same. | Refused beyond 1 PiB or 4 million splits. |
| An upload's count of blocks overflowed, and a small count let it through. One session could also hold 256 uploads of 2 million blocks. | Counted file by file; 1 million each, 4 million in all. |
| The leader knew its own changes by comparing them. A NaN in a job's yields equals nothing, so no later change was answered in that term. | Matched by order. |
| Tokens, kinds and machine names of any length were kept. | 255 bytes. |
| An installment whose splits overlapped was a panic, and its worker would tell the next leader too. | Not taken. |
| Two workers of one name on one machine ousted each other for ever. | The first stays. |
| A client that could reach the leader and no worker waited for ever, without a word. | Told so after two minutes. |
| A worker that beat but finished nothing held its job for ever: seals and reduces were never tried elsewhere. | Tried elsewhere after two minutes, or four times the job's age if that is more. |
| One stale mount failed a job if its worker was the only one up, as the first of a stagger is (126 of 10,000 awkward storms). | The job waits for a second worker. |
| A slow map was raced only by a worker that held all of its input (8 of 60,000). | After two minutes its input may move. |

The tests are `crates/schedule/tests/hostile.rs`, `crates/sim/src/stories.rs` and the *awkward* storms, which add a file
that cannot be split, flaky maps, a stale mount, a drain, changes of the slots and removals under downloads. After the
fixes, 100,000 seeds of each kind of storm passed.

**Fair shares.** A lab test had three jobs of Ada's and two of Bob's, who should end first. He did not always, and Ada was
given six jobs. The simulator showed that the scheduler was partly at fault: a turn that Bob missed, since his ports were
busy, was lost. Seeds of 100 in which both his jobs ended first:

| credit, in seconds of the switch | 0 | 1 | 4 or 5 | no limit |
|---|---|---|---|---|
| jobs of four parts, as in the lab | 48 | 77 | 77 | 77 |
| jobs of eight parts | 98 | 100 | 100 | 100 |

He now keeps two seconds. The rest seems to be grain: one of four parts takes a quarter of the lead that he should have.
The three-job test is now the simulator's, with eight parts; the lab keeps the one with six.

**Filling 48 slots.** The 400-worker test had stopped asking for a peak of exactly 48, because the meter sees a transfer
only from its first packet to its last. With transfers of 3 kB on average the peak was 44 and 41 (two seeds), with 4 kB it
was 46 twice, and with 10 kB 48 twice. The test now runs that last shape too, and asks for 48.

**Not mended,** and listed in the limits: a split that kills its worker's process is tried on one after another; a job's
options are bounded only by the size of a message; a client that lies about its progress can keep a slot. These were
seen by reading and have no test. Nothing detected two live schedulers with one id. ([That](two-with-one-id.md) and
[the deadly split](deadly-splits.md) have since been dealt with.)
