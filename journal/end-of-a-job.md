# From a worker's last map to the commit

**The question.** After its last map a job flushes, maps and reduces two stages, syncs its parts and copies them. How much of
that time does the worker itself add?

**The trace.** With `SLUICE_LOG=sluice_worker=debug` a worker logs how long each task waited, ran and synced. This is one run of
`bench congested --workers 25` on a busy machine, with one thread for each worker and six equal waves.

| step | ends after the last map, ms | longest task, ms | longest wait for a thread, ms |
|---|---|---|---|
| flush | 2 | 2 | 0 |
| first stage's map | 6 | 3 | 0 |
| its shuffle and reduce | 24 | 6 | 4 |
| broadcast, and second stage's map | 349 | 40 | 0 |
| its shuffle and reduce, with the syncs | 411 | 11 | 28 |
| copies and commit | 824 | | |

We had expected fixed delays, and found none: each order follows the report before it within a few milliseconds, and nothing but
parts is synced. Seven eighths of the time is the broadcast and the copies, behind slow ports. What is left is work that runs on
one thread, or waits in line.

**Pieces.** A flush and a stage's map treat each partition apart, so a worker cuts them into up to three pieces for each thread,
of at least 256 kB. The task's own thread works through the pieces, and any thread that is idle or falls idle takes one. Fixed
shares would have had to guess which threads will be free. Each piece makes its own run, so nothing is copied together afterwards.
In `simulate customer-fast`, whose workers have eight threads, this took the job from 1.255 times Tm to 1.183, with equal waves.
Workers of one thread, as in the lab, gain nothing. They have two spare places, but using those would take cores that the
operator did not give.

**Syncs.** A reducer's last parts waited for each other's syncs. A reduce now gives up its thread when its part is written, and up
to eight parts are synced beside the tasks. Both syncs of a part stay: if the file were named before it is whole on the disk, a
loss of power would leave a torn blob that its worker lists as a copy.

**Not built: reducing the first stage as it arrives.** Making that reduce free in the simulator shows the most that this could
gain. These are single runs to delivery, ÷ Tm, with [narrow waves](layout.md).

| | `customer-fast` | 192 machines | `congested-400` |
|---|---|---|---|
| as it is | 1.082 | 1.41 | 1.29 |
| with a free reduce | 1.054 | 1.32 | 1.30 |
| with up to eight partitions for each reducer of a wave, not four | 1.078 | | |

Little of that could be had. The work is in decoding each sample's alleles, and none may be dropped while another worker could
still send reads of that sample. So merging ahead would shrink nothing, and the last wave's segments arrive last in any case.
A cheaper decoder helps every wave, and needs no change in the engine.
