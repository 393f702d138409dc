# The brief's night on 400 machines

## The question

Does the night stay near Tm, the time of its mapping, when real cores bound that mapping and the round trips are real? The target is 1.15 × Tm, and half
of the time of `43c42085`, with CRAM among the input and the delivery to S3.

One host cannot say. There 400 workers share 32 cores, so their disks are slowed until the mapping is mostly waiting, and all other work finds an idle core.
Nor has the delivery to S3 run on separate machines since it [was the whole of the miss](separate-machines.md#two-stages-on-192-machines). The brief has 400 workers, and
the leader's load grows with their number, so nothing smaller answers it. The scripts are tried on 16 first.

## The set-up

There were 400 virtual machines of one core and 4 GiB, with ports capped at 1 Gbit/s, 48 slots, TLS, and three schedulers of four cores. SeaweedFS 4.18 ran on nine more
machines of four cores. Traffic passed tunnels that use the machines' own cores, and the processors differ. There was no shared core and no meter, so **these runs say nothing about the peak of transfers.**

The input was 2.61 TB in 10,292 files, with two copies on the workers' disks. A third of the samples were CRAM, a third were in lanes, and one file in twenty was unsorted.
Making reads is far slower than counting them, so **800 distinct people stood for 6,363 samples,** each under several names. The VCF had 521,871 rows and 8.6 GB.

Every run began with a new cluster, with all workers up and no speeds known. Its adoption took 16 to 22 s, which is not in the times below. The clock runs from the start of
`sluice run` to its exit. Tm is the engine's own figure, from the speeds that it measured, and so includes what other work took from the maps. CPU is the mean busy time of a worker's machine.

## The runs, in their order

One machine was lost after the third run, and the rest had 399 workers.

| build | Tm, s | mapped | committed | delivered | ÷ Tm | a worker's CPU, s | leader's CPU, s | leader's MB |
|---|---|---|---|---|---|---|---|---|
| `801e12f9` | 45.1 | 53.4 | 62.5 | 87.7 | 1.94 | 50 | 72 | 777 |
| `43c42085` | 78.0 | 83.8 | 91.7 | 101.6 | 1.30 | 80 | 83 | 691 |
| `801e12f9`, under a profiler | 45.0 | 51.0 | 60.7 | 71.2 | 1.58 | 48 | 65 | 776 |
| `5d241819` | 44.9 | 57.7 | 68.8 | 92.4 | 2.06 | 51 | 83 | 898 |
| `43c42085` | 82.4 | 91.4 | 100.9 | 113.0 | 1.37 | 85 | 83 | 665 |
| `5d241819` | 46.9 | 52.5 | 62.9 | 80.2 | 1.71 | 51 | 63 | 956 |
| `43c42085` | 79.8 | 85.2 | 93.6 | 103.9 | 1.30 | 82 | 73 | 651 |
| `5d241819` | 46.2 | 51.9 | 60.5 | 83.3 | 1.80 | 51 | 64 | 944 |

**Both targets are missed:** the median is 1.80 × Tm, and 0.80 of the old time. The workers' CPU alone is 1.1 × Tm, and 0.62 of the old build's.
On 16 workers with 103 GB, one run of `801e12f9` took 1.08 × Tm.

All eight VCFs had the same sum of the hashes of their lines. In each, about a million cells were compared with the generator's own counts, and none was wrong or missing.
After the first run the cohort store was full 148 s after the delivery.

## Where the time goes

- **From the commit to the end, 10 to 25 s,** against 10 to 12 s for the old build, whose slower map hid more of the upload. In the first run half of the parts went after the commit. The store's
  machines were then often over half busy, and two of its processes spun for a fault of their own, so the store is part of this figure.
- **From the last map to the commit, 9 to 11 s.** A wave has only 15 reducers, since each costs a transfer from all 400 mappers, and the job already makes 174,000. A reducer of one core then makes and renders four parts in a row.
- **The maps end 6 to 13 s after Tm.**

**A wrong guess** was that the leader was saturated, since its process took 1.2 to 1.4 cores. The profile shows its own thread at two thirds of a core at most, with no function above 5%.
The rest is its sessions. These figures are from its machine's kernel, and were not read from the host.

**Second copies held up the upload in the two slowest runs.** Parts are uploaded in order, and each used to wait for its second copy, which gives way to the shuffle. There the first wave was copied
13 and 20 s after it was reduced. A part no longer waits for that. **The gain is not measured:** four more machines were lost, and our script waited for them. Nor is it the whole cause, since two runs
whose first wave was copied within about a second still needed 17 and 23 s. We did not trace those.
