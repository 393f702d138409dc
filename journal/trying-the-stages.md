# Trying the stages, to learn what they cost

**The problem.** The planner priced a plan of two stages with four constants that `variants` stated, and three
ratios of speeds. All were measured on one synthetic cohort. On other data they were far off. A *cell* was taken to be
one row for each record of its window, so reads that each had a long allele of their own gave 358 MB of expected output
for 4.6. And the first stage was taken to send 3.5% of the map output, where such reads make it send 70%.

## Options

| option | |
|---|---|
| Gather the records of a few windows from all mappers, and run the stages on those | Not built. It would show real rows in many samples. But the records would go through the leader, without a slot, and 256 kB take 3 s to reach a worker at 0.6 Mbit/s. |
| Run a small first wave, and plan by it | Not built. No wave closes before every file has a holder that is up, which on `congested` is at four fifths of the maps. |
| **Each worker runs the stages on a piece of its own run** | Built. It moves no bytes, and the plan comes when it did before. |

A run has one sample, and shows about a twentieth of the cohort's rows. Its broadcast asks about three rows in a window,
and the answers are mostly keys and framing. So a trial has a second, *dense* pass, in which the reducers read every
record four times, as if four workers had sent it. That is a valid input for any job. For `variants` it lifts the
sequencing errors over the threshold, and gives about a hundred rows in a window. The plain pass says what goes with
the bytes of map output, and the dense one what a cell costs.

Steps are timed by the thread's processor clock, so a busy or stalled machine does not change them. A trial reads
16 kB. The first 32 or so runs have one, unless the job's map output is less than a port carries in 0.3 s.

## How well it does

These are single runs of `bench plans` with 16 workers, in MB. The estimates are from the planner's run, and the true sizes
from the run in two stages.

| | first stage | really | broadcast, to all | really | answers | really | output | really |
|---|---|---|---|---|---|---|---|---|
| genomes | 0.77 | 0.55 | 0.15 | 0.08 | 0.50 | 0.34 | 0.23 | 0.20 |
| exomes | 1.02 | 0.81 | 0.42 | 0.18 | 1.09 | 0.62 | 0.53 | 0.27 |
| 600 samples | 0.47 | 0.42 | 0.03 | 0.01 | 0.74 | 0.50 | 0.58 | 0.29 |
| strains | 1.86 | 1.19 | 1.19 | 0.42 | 2.61 | 1.63 | 1.51 | 1.26 |
| `--min-alt-reads 1` | 0.16 | 0.13 | 0.92 | 0.55 | 1.66 | 1.33 | 1.09 | 1.42 |
| pooled, an allele in every read | 1.66 | 1.67 | 8.58 | 14.64 | 0.62 | 0.34 | 1.14 | 1.52 |
| amplicons | 0.38 | 0.43 | 0.65 | 2.98 | 0.56 | 0.11 | 0.63 | 0.49 |

The constants had put the output of exomes and strains at six and seven times the truth. The broadcast is still up to three
times too high, and for alleles that each sample has to itself it is up to five times too low.

## Wrong guesses

- **A dense cell costs what a real one does.** It cost 2.3 bytes where the real one costs 0.8, and about three times the
  processor time. Each has a read to report, and bears the whole cost of its row, while most real cells have nothing and
  share their row with many samples. One run cannot show that, so one constant remains: such a cell is priced at 0.4 of
  a dense one. It is a ratio between two measurements, so deeper reads, longer alleles and slower machines still show.
- **The rows were the trouble.** [We had thought so](one-stage-or-two.md). For whole genomes the extrapolated rows were about
  right, and the error was in the cells. For strains the rows are still about twice too many.
- **Better estimates can only help.** The numbers that divide a reducer's range into parts had been tuned against
  estimates that were too high. With better ones the simulated `congested-400` got half as many parts, and went from 1.265
  to 1.293 times its map time. We scaled those two numbers by the old error.
- **The amplicons were misjudged.** They were not seen at all. A small input had no pilot splits, so its sample came from
  the beginnings of its files, and the site lay at two thirds. Such an input now has a pilot for every 4 MB, or more often if the ports are slow.
- **A split is enough to make a part.** Only a file's first split named its samples, so every trial in mid-file failed, and
  the estimates came from the files' beginnings alone. They looked so plausible that nobody read the workers' logs. Each split
  now names the samples that it has, and the tests of `variants` try every run that they make.
- **The leader knows when the maps will end.** A plan that was chosen within 0.1 s used shares from before any worker was
  timed, and expected the maps to be over at once. The shares are now planned again first.

## What it cannot see

If a sample's reads at one site are spread over many splits, as in unsorted or very deep input, no run shows which alleles
will reach the threshold. The dense pass cannot tell them from errors. That is left to [the change of plan](changing-the-plan.md).
