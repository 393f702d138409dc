# Where the time goes

## The question

On 400 separate machines, how far is a night from the least time that their cores need, which phase has the long tail, and do the machines compute or wait?
One host cannot say, since its 400 workers share 32 cores and their mapping is a slowed disk. The leader's load grows with the number of workers, so no smaller cluster answers it.
The scripts are tried on four workers first.

## The method

The set-up is that of [the earlier night](four-hundred-machines.md#the-set-up): workers of one core and 4 GiB, ports capped at 1 Gbit/s, 48 slots, TLS, three schedulers, and SeaweedFS on nine machines of four cores.
Processors differ, traffic passes tunnels that use the machines' own cores, and a first packet to a new peer can be late by seconds. There was no meter, so these runs say nothing about the peak of transfers.
**It is the brief's number of machines, but not its size:** they had room for 2.68 TB in two copies, not for 60 TB. The input was 11,600 BAM files, in which 798 people stood for 6,384 samples, so the jobs had `--allow-duplicates`.

The generator ran out of memory on five of the 400 machines, which had large unsorted samples. We went on without them, as a site would after five losses. Their neighbours then held the only copies of some of the largest samples.

Every machine read its counters of CPU, disk and network from `/proc` twice a second. A machine has finished mapping when its disk last gave over 25 MB/s for two seconds.
**The limit** is Tm, the input over the sum of the speeds that the workers showed. The shuffle needs under a second of the switch, and the 8.7 GB of VCF can be delivered meanwhile.
Each worker compared its own people in a random stretch of the delivered VCF with the generator's counts.

## Before the work on speed

These are single runs, but for a1fe2248's whole VCF, which ended alike twice.

| | 9f91f8c7, whole VCF | a1fe2248, whole VCF | a1fe2248, changes from a new store |
|---|---|---|---|
| Delivered, s | 176 | **never** | 7 of 12 rounds after 196 s, when we stopped it |
| The limit, s | 55.6 | about 65 | about 65 |
| Mapping ended on half, 90% and all of the machines, s | 58, 63, 124 | 69, 75, 127 | in each round of 24 to 28 s: about 8, 10, 20 |
| The first and the last wave were reduced, s | 115, 150 | | |
| Committed, s | 150 | | |
| Up to the 90%: running tasks | 81% | 78% | 22%, over all rounds |
| the worker itself, with its transfers | 2% | 3% | 2% |
| the tunnel, and time that the host took | 7% | 10% | 11% |
| waiting for the disk | 0.2% | 0.3% | 0.1% |
| idle | 9% | 10% | 65% |
| Their ports' use | 1% | 0.2% | 3% |
| Cells that were checked, and wrong | 1,025,856 and 0 | | |

The limits of a1fe2248 are estimates from its rate of mapping in the first minute, since it gave no report.

**a1fe2248 never ended.** When the maps were done, the leader's own thread merged the samples of 11,600 files' reads, for 40 to 50 s. It dropped every worker and lost its term, and the next leader did the same. A profile had all of that time
in `FileReads::absorb`. No benchmark on one host has that many large files, and the simulator drew no samples. We had seen it only as three seconds in `congested-400`.

**The tail was half of the night.** Five machines had up to twice the others' input, and nobody else had a copy. They held up every wave, so all stages and the whole delivery came after the maps. Their ports sent nothing for the first 60 s, since only
idle workers read others' input, and then up to 75 MB/s. The plan had said after five seconds that they would need 117. The remedy is to [move their work from the start](shares.md).

**Through the store, the machines mostly waited.** Rounds of 967 files followed each other. A round's files were neighbours by name, so only 266 machines had any. Then four to seven holders finished alone for 12 s, and the copies took 4 s.

## After it

**The question** is whether that night now ends, what is left of its tail, and where a second night's time goes. It needs the same machines and the same input.

These are single runs of e812a1fc, on other machines of the same kind with the same five missing. **The network was worse:** eight to ten machines could not reach many of the others, and four were lost during the two runs.
The processors were slower too, and some lacked AVX-512. So the columns cannot be set beside those above, but for their shape. 9f91f8c7 was not run again.

| | Whole VCF, 393 workers | Changes from a new store, 385 workers |
|---|---|---|
| Delivered, s | 172 | not after 270, when we stopped it |
| The limit, s | 68.6 | about 70 |
| Mapping ended on half, 90% and all of the machines, s | 73, 80, 140 | not recorded; the job's account has 48 s of maps |
| The first and the last wave were reduced, s | 114, 157 | |
| Committed, s | 157 | 235 |
| Up to the 90%: running tasks | 80% | not recorded |
| the worker itself | 3% | |
| the tunnel, and time that the host took | 6% | |
| waiting for the disk | 0.1% | |
| idle | 11% | |
| Their ports' use | 1.6% | |
| Cells that were checked, and wrong | 1,004,192 and 0 | not checked |

**The night ends now, in 2.5 times its limit.** After the last map it needs 28 s, where 9f91f8c7 had needed 42. The delivery takes 12 s of that, where it took 25.

**The tail is still there, and the slots stand in the way.** For the first 35 s the lagging holders sent 40 to 85 MB/s, as intended. Then they sent nothing for 50 s, and about 10 MB/s after that.
The job's trace shows all 48 slots taken from 31 s until about 110 s, and a remote read takes only an idle slot. The whole shuffle has 4 GB, which is 0.7 s of the switch. It went in 764,000 transfers of 5 kB, so a slot was held for round trips, late first packets and cut routes, and hardly for bytes.
We did not separate those three. We had guessed that one idle worker was keeping the busy ones from helping; the trace shows that none was idle.

Two things follow. A read from a lagging holder should go before the shuffle of a wave that cannot close without it, which [it now does](what-a-fault-costs.md#holders-of-only-copies). And the plan should count what a transfer costs a slot on the network that it has.

**Through the store, the first count is bound by the switch.** Its account has 187 of the 235 s waiting for shuffles, reduces and second copies after the maps. We estimate the pileups at 140 GB, from the planner's sample, which need 47 s of the switch in two copies.
A second night could not be timed: `data add` of a whole folder was refused, rightly, since two workers had just been lost.
