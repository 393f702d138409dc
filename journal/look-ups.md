# Look-ups

## The problem

Once a night delivers only its changes, nobody has the whole table at hand, so the cluster has to answer the analysts.
`sluice fetch` could give a region or some samples. Carriers, frequencies and new alleles needed the whole VCF and bcftools.
An allele without a row needed a new job. A fetch also queued behind the night's tasks.

## The least that a look-up can cost

The benchmark's cohort has 30,100 samples. One sample's pileup of a window of 3,072 bases takes about 1.7 kB.

| Question | What it must read | What it must write |
|---|---|---|
| sites, or what is new | the summary | a line for each row |
| one sample | the summary, and 1.7 kB for each window | the same |
| a region, its carriers, or any allele | about 50 MB for each window, which are also hashed | 1.3 MB of text for each row of all samples |
| frequencies | those 50 MB for every window | a line for each row |

So the store should beat an indexed VCF by far wherever bcftools scans, and hardly at all in a small region, where bcftools reads only the rows.

## Decisions

**One path, and an engine that knows no genomics.** A selection is opaque bytes. The holder of the first part makes a plan of it,
which names keys and batches. Only the parts with those keys are asked, and the job's code in the client combines their answers.
Answers that are rows are compact parts, so every format renders them.

**The client drives.** If the leader drove, a round trip would be saved. But every answer would then load the leader,
and the client's ways round a dead holder would have to be written again.

**The audit entry comes first, and there is one for each look-up.** Writing it while the holders work would hide its round of Raft,
but a leader that died then would have given out rows without a record.

**The summary has the reference's letters.** They cost 1 kB for each window that has reads. With them, a holder checks the `REF` of an allele without a row,
so the analyst needs no reference and a typing mistake never gives zeros. Elsewhere the client checks it.

**An ordinary night's output has a twin.** The store that fills after that night holds the same files, so its head answers
for the output until it moves on. Keeping that version for as long as the output would have held up erasures.

**No answers are cached.** A cache would flatter the benchmark, whose questions repeat, and would be one more place from which to erase a person.

**Look-ups have their own queue on a worker,** and the kernel prefers them to tasks. A user whose steps take over a quarter of the time
loses both favours. An answer's blob is not synced, since it can be made again. The client asks another holder after 750 ms without a heartbeat.

## What each change gained

These are the workers' CPU milliseconds for one look-up, on 30,100 samples of 6 kb with genotypes. The machine was busy, with a load of 100 to 220.

| Question | At first, in two runs | Skipping the reads far from the sites |
|---|---|---|
| one allele | 248, 252 | 171 |
| its carriers | 223, 216 | 147 |
| the carriers in 150 bases | 268, 270 | 227 |
| the rows of 150 bases | 315, 283 | 266 |

One sample takes about 60 ms and the sites 48. The profile is flat after that.

All frequencies take 1,740 ms. We guessed that calling the genotypes was their cost, and gave plain cases a short cut. That gained nothing that could be measured.
It stays for depths of 128 and more, which have no table.

## On a quiet machine

[The figures of that time](figures-after-43c42085.md#look-ups) have the one run of `sluice-lab bench look-ups --seed 61207`.
Its first round misses both targets: 29 of 400 look-ups took over a second. None did in the two harder rounds that followed.
Cheap questions were as late as dear ones, so they [waited for something](#third-copies-held-the-answers-up).
A run with `--reuse none`, whose nights count everything, had 58 that late when we ended it. Its host was short of processors.

Python was timed on a plain local cluster of 16 workers with the same cohort. These are medians of five, in seconds.

| | Region | Carriers | One sample | Sites | Frequencies |
|---|---|---|---|---|---|
| The command, as text | 0.215 | 0.157 | 0.075 | 0.069 | 0.479 |
| Python, as an Arrow table | 0.265 | 0.170 | 0.102 | 0.088 | 0.499 |

## Third copies held the answers up

The benchmark does not wait for the third copies of its new store. They gave way to jobs, and went on between two nights. We repeated it at a tenth of its size
(`--samples 3000 --new-samples 10 --port-rate 10Mbit/s --untimed`), with the slot table's debug log. We traced the first ten look-ups that took over a second there, on a very busy machine.
One ended just after a third copy that had held a holder's port for 0.9 s. Five ended together when a port came back into use, 1.7 s after its copy had given way to a night
at about its last byte. We found no cause for the other four.

Now they give way to whatever a user waits for: a job, a request or loans (`slots/src/table/yielding.rs`). That took three further changes.

- **They keep a turn.** The old limit of ten seconds began anew after any pause, so a stream of short requests would have starved them, and any repair behind one.
  Now a whole second is never more than ten away.
- **A look-up prefers a holder that is sending no copy,** since it would have to wait out that turn.
- **Giving way is always cheap.** A copy that was stopped just before its first byte or after its last held its slot until the lease had run out, about 2 s.
  Now the sender's or the receiver's word frees it.

The small run then had 0.40 s at 95% and 0.80 s at 99%, at a load of 130 to 260 on 32 cores. Third copies of over 200 kB moved 5.6 MB in its first minute, against 5.3 before.
It had 1.0 s at 95% beside the greedy analyst, and 1.6 s at 99% with a worker killed.
The earlier small run was ended before it gave figures, and the full size has not been run again. So the gain itself is not measured.
Most pauses between look-ups are too short for a copy, which then costs its slot about 0.2 s and moves nothing.

## What the checks found

The plain model asks every kind of question of each version. It found that an allele past its contig's end was given a row.

## At full size, once copies give way

One quiet run at 83f6d4b2 gave 0.36 s at 95%, 0.47 s at 99%, and 0.70 s at 99% with a worker killed. Before, with another seed, those were 1.14, 1.67 and 0.60 s. Beside a greedy analyst 95% took 0.81 s, where they had taken 0.46 s. We have not traced that.

## Not built

- `AC` and `AN` of the whole cohort could be sums in the summary. Frequencies would then cost what sites do.
- A list of each allele's carriers would spare reading everyone's pileups for a rare allele.
- The plan decodes the names of all members, once and on one worker, even to find one.
- A job's transfer, or a repair, that already has its slot is not interrupted for an answer.
