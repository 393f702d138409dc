# Sites first, in the order of the genome

**The problem.** On the benchmark `congested`, where the switch is the limit, sending [every pileup](pileups.md) took 68.4 s. That is
2.74 times Tm, the time that the mapping alone needs. Over 95% of the positions that were sent never got a row, and all reducing
waited for the last map.

**The idea** is to ask twice. In a first *stage*, workers send only the alleles that they have seen, and the reducers work out which
*sites* may get a row. That list is *broadcast* to all workers. In the second stage each sends its *answers*, the counts at those sites alone.
[We had turned this down](convoys.md), because both stages would follow the last map. That was wrong. Most files are sorted along the
genome, so its first stretch can go through both stages while the rest is still being mapped. Each such stretch is a *wave*.

Figures here are single runs with encryption on a quiet 32-core machine, often with two labs side by
side, while the design was being tuned on seeds 1 to 3. [The final ones](earlier-figures.md) are
from other seeds.

## The design

| option | |
|---|---|
| A special mapper that emits differences and keeps pileups | Not built. The plan would have to be known before the first map, and the planner chooses from those maps. |
| Chained jobs, the second reading the first one's output | Not built. Nothing could overlap, and the pileups would have no owner between them. |
| Thresholds at the mapper, so that single reads are never sent | Not built. A mapper cannot know whether a worker that has not started yet holds another lane of its sample. |
| **Map outputs stay, and each stage derives what it sends from them** | Built. |

The map is the same in both plans, so the choice can wait for a sample. A stage reads a worker's own
map outputs for one wave, together with what the stage before has broadcast. Its
results are shuffled by the same code as any map output. Three rules keep the answer right.

- Each wave of each map output is in exactly one task of each stage, and that task must have read
  the records that the mapper wrote.
- A stage's results are tied to the *content* of the broadcast, not to its history. If a lost
  worker's input is mapped again and gives the same sites, the other workers' answers stay valid.
- A wave is finished on the mere belief that it has all of its records. A late record changes a
  hash, so the wave is done again. A file whose header wrongly says that it is sorted therefore needs no special case, and costs time.

In the simulator every byte of input has a number, and each stage multiplies by the broadcast, so a
part's checksum is right only if all of that held. The first 15,000 runs with faults found one bug:
a mapper that had lost the job's attachments was never sent them again. [Other faults](faults-in-stages.md)
found four more, all of them stalls or needless failures.

## What limits it

The first wave cannot close until the two holders of every file include one that has started. On
`congested` that is at about 20 s of 25. After that about 55 MB must cross a switch of 7 MB/s: 29 of
the output's second copy, 16 of answers, 3 of broadcast, and the late differences. That alone ends at
28 s, so the target of 30 s leaves little room, and the tuning below is all about keeping the switch
full from 20 s on.

| `congested`, seeds 2 and 3 unless said | seconds |
|---|---|
| First version, a new handshake for every transfer, 2 waves (seed 1, busy machine) | 34.5 |
| Kept connections; 4 waves of 12 reducers (29.5 on seed 1) | 30.9, 30.8 |
| The same, with copies taking turns with the shuffle | 32.3, 31.0 |
| Bounds by work, splits that end with their wave, early sending from 600 bytes; 3 waves of 20 | 29.8, 30.4; in a run just after writing the data, 31.4, 31.3 |
| 4 waves of 20, early sending from 1,200 bytes | 29.8, 30.4 |
| 4 waves of 14, from 1,200 bytes | 30.0, 30.0 |
| 5 waves of 16, from 600 bytes | 30.1, 30.3 |
| 5 waves of 16, from 2,000 bytes | 29.8, 30.0 |
| 7 waves of 13, from 1,200 bytes | 30.0, 29.9 |

The planner now chooses about 5 waves of 15 reducers there. The optimum is flat.

## Wrong guesses

- **Copies should not wait for the shuffle.** The first wave's parts waited six seconds, which looked
  like waste. But a reducer is also a mapper, and while its port carries a copy, every other reducer
  waits for its answers. The commit "Let the copies of early waves take turns with the shuffle" has
  that rule, and the next one removes it.
- **Only a split at the front needs to end with its wave.** A late worker then mapped half of one file
  while its other files held the next wave up, and half of the work was released in the last second.
- **Partitions of equal input.** After the first stage nearly all bytes go with the rows. On
  `congested-400` one part had 2.7 MB where the median had 0.5, and its copy alone took over 30 s.
  The bounds now weigh rows too, and the plan records how much input lies before each partition.
- **The sample tells how many rows there will be.** Extrapolating from 2% gives about twice the true
  answers and three times the true output, partly because a sample in three lanes answers three times
  and has one column. The planner then believed the switch hopelessly full and chose too few waves. It
  now asks for a layout that suits a third of its estimate as well.

## What is still slow

This section is as things stood then. Later entries deal with [the output's size](compact-parts.md),
[the reducers](layout.md) and [a lost worker](recomputation.md).

`congested-400` went from 96 s to 83 s with these changes, against a target of 70. Its 400 mappers
send 64 reducers about 83,000 transfers of 500 bytes, the leader follows about 3,500 a second, and the
largest part still takes 15 s to copy through one port of 0.6 Mbit/s. Other shapes were worse: one
wave took 124 s, three waves of 32 reducers 109 s, and two waves of 48 took 91 s.

Two things would help, and neither is built. The second copy could be *computed* on a second machine
from the reducer's input, which is half the size, and accepted if its hash is the same. And the last
stage's reducers could be chosen after the broadcast, when the size of every part is known.

A lost worker takes with it map outputs that span several waves, so finished waves are done again.

## The codes

Whatever is sent after the last map is on the critical path, so the aim was the fewest bytes: under
0.007 for each byte of input, for both stages and the parts' second copy together.

Unless stated, figures are for 1,023 MB of the synthetic cohort as delivered: 400 samples in 670
files, dealt at random to 100 workers, with each unsorted file in two pieces, and partitions of four
windows. It has 1,944 rows, and so 777,600 cells. The tasks were called directly, so the bytes are
those of segments, without what a transfer or TLS adds.

| | bytes | records | keys and framing | CPU seconds | one thread's speed |
|---|---|---|---|---|---|
| map: pileups, which now stay | 39,369,879 | 40,530 | | 5.70 | 180 MB/s of input |
| stage 0, map: alleles | 1,347,566 | 40,417 | 19% | 0.09 | 440 MB/s of pileups |
| stage 0, reduce: the broadcast | 3,054 a worker | 51 | | 0.06 | 22 MB/s of alleles |
| stage 1, map: answers | 1,471,275 | 35,547 | 15% | 0.52 | 76 MB/s of pileups |
| finish: parts | 2,596,336 | | | 0.26 | 10 MB/s of parts |
| one round's reduce, to compare | the same parts | | | 0.82 | 48 MB/s of pileups |

That is 0.0056 bytes for each byte of input, against 0.041 in one round. The times are the best of
nine runs (three for the map) on a busy machine, where others took up to 1.6 times as long. The four
steps together take 1.1 times the CPU of the reduce that they replace.

**One range coder, driven by predictions.** A value has about 30 bytes, which is too few to learn a
distribution from or to carry a table. The Rice codes of pileups need a size, a first member and a
parameter for each column, and cannot spend under one bit on a flag. So the stages use a range coder
whose caller states a mean and a variance, which pick one of 56 fixed tables. We did not build the
Rice version to compare. Each format is written once, for the encoder and the decoder alike.

**Stage 0** sends each sample's alleles without strands. No worker can leave out a single read's
error, since two other workers may each hold one more.

| | bytes |
|---|---|
| **as built** | **1,347,566** |
| with exact counts, instead of counts that stop at `--min-alt-reads` | 1,494,021 |
| with two bits for a base, instead of leaving out the reference's | 1,383,318 |

A further stage could first ask which samples lie whole on one worker, and spare those their errors.
Its broadcast would depend on the placement, and later work could not be kept after a fault.

**Stage 1** sends each strand's coverage, predicted from the site before and the share of reads that
the two have in common, and then each allele's part of that coverage.

| | bytes | 233 MB of exomes |
|---|---|---|
| **as built** | **1,471,275** | **581,855** |
| without the site before | 1,640,989 | 624,767 |
| without learning how far the coverage strays from the prediction | 1,473,872 | 609,005 |
| remembering 12 sites instead of 32 | 1,474,462 | 571,562 |
| remembering 96 | 1,471,084 | 595,871 |

We had aimed for under a byte a cell. One answer for one row takes 7.3 bits, or 1.09 bytes with keys
and framing. But a sample in three lanes answers three times, so a cell of the output costs 1.89
bytes. Neighbouring sites help less than we had hoped, since they are 80 bases apart on average and
a read has 150.

**Other shapes,** in kB, with 25 workers unless stated:

| input | rows | pileups | alleles | broadcast to all | answers | parts |
|---|---|---|---|---|---|---|
| 1 GB, 1,200 samples, 400 workers | 1,070 | 39,178 | 1,360 | 611 | 2,089 | 3,859 |
| 200 MB, 100 samples | 920 | 7,952 | 260 | 43 | 207 | 357 |
| the same, `--min-alt-reads 1` | 93,811 | 7,952 | 245 | 1,287 | 5,565 | 21,946 |
| 100 strains, 2% apart | 11,654 | 10,544 | 810 | 295 | 1,394 | 3,921 |
| 100 exomes | 2,074 | 10,940 | 550 | 133 | 582 | 537 |
| 4 samples | 7,709 | 7,547 | 285 | 538 | 158 | 374 |

With `--min-alt-reads 1` the stages save a tenth of the shuffle, and the answers take longer to make
than the pileups did (2.3 s against 1.8). That job belongs in one round.

**The parts are now the largest item,** at 3.3 bytes a cell, and we left them as they were. They
must be BGZF, whose matches reach back only over the last four or five rows. On the same text,
`bgzip` made 2.56 MB in 0.5 s at level 6, and 2.28 MB in 3.1 s at level 8. That last 11% would cost
half as much CPU as the maps do, most of it at the end of a job.

**CPU.** Finding a decoded symbol by counting in 16-bit lanes, instead of in machine words, took 40%
off that step. Stage 1's map is mostly the decoding of pileups, and above all of their bases of low
quality, nearly none of which lie at a row. We guessed that summing the gaps while they are read
would save a third of that. The profile showed no change (12,520 samples against 12,425), so we took
it out again. Skipping those bases would need an index in the pileup, which we did not try.
