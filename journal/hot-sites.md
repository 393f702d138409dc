# Hot sites, and cuts inside a window

**Problem.** The maps ended within a second of the ideal, and then one port went on for seconds more. Where reads pile up deep, errors
alone pass the threshold, and a few hundred bases get a row for most possible alleles. A window was indivisible, so one reducer of
`nightly` had up to 1.3 MB to copy where the median had 165 kB.

**The design.** A job may have a *divider*. It foresees rows, and divides a record at cuts inside its group; the shares add up to the
record, so a reducer needs to know nothing of it, except for given sites. Shares are made before they are tallied, and exactly-once is
untouched. The planner cuts one range of equal input for each reducer, shares a dense range among *further* reducers, and cuts the
ranges into partitions between windows. Reducers still take neighbouring partitions, so there are only 1 to 4% more transfers, and 1% more bytes.
Sending a hot window whole to several reducers, or to idle workers at the end, was rejected by arithmetic: its input is larger than its output.

**Measured** in turn on one virtual machine of 8 cores, as time ÷ bound; every answer was right. These machines are 70 to 95% busy near the
end of the maps, and one build varied by 0.04 between runs.

| | before | after | most output on one port, kB |
|---|---|---|---|
| `nightly`, seeds 21, 22, 23 | 1.054, 1.094, 1.095 | 1.040, 1.028, 1.047 | 712, 1206, 1274 → 305, 252, 533 |
| `thousand --size 12GB --samples 480`, seed 2 | 1.167 | 1.074 | 1521 → 378 |
| the same with ports of 1 Mbit/s, as tight as at full size | 1.382 | 1.127, 1.154, 1.234 (three builds, the host ever busier) | 1492 → 344 to 444 |
| 100 workers, 1 GB of 2,000 samples on about a dozen windows (a busy machine) | 1.159, with 12 reducers | 1.059, with 27 | 237 → 114 |
| the same with 4 samples | 1.047 | 1.035 | 113 → 90 |

Pieces first aimed at 1.25 times the mean, and came out at two or three times it, since deep rows are longer. They now aim at the mean. With that,
and with the faster kernel and hand-over that came meanwhile, seed 23 gave 1.024 and 209 kB; and `thousand --size 12GB` on seed 1, which saturates such a machine,
gave 1.247 and 256 kB, against 1.398 and 1,189. `thousand` was not run at its full size.

**A wrong guess: that a mapper sees the rows.** We first had it report the alleles that pass the threshold, and nothing was cut: after 8% of the input
the hottest window had 38 such rows against a mean of 14. One sample has about one error row there. But each has different ones, so they grow with
the cohort, while true variants soon repeat. A mapper now reports alleles that are *one read short*, which are common only where the depth
is great, and the leader counts each once.

**A mistake: more partitions, seated by speed.** The pieces raised the most that a reducer may take from four partitions to five. Fast workers then
received 5.6 MB where the mean was 3.4, and were the last to finish. With under three reducers a slot, all now take the same number.

**Input was uneven too.** Which files are mapped first is chance, and landmarks at half the weight removed only half of that noise, and half
of each hot window with it. A key's bytes are now set against the number of runs that span it (`plan/src/sample.rs`). On `nightly` the fullest reducer
had 1.21 to 1.44 times the median's input before all this, and has 1.06 to 1.11. Simulated `lab-thousand` went from 1.113 and 1.105 to 1.065 and 1.067; the other
simulations that we compared moved by 0.004 or less, but for one seed of `lab-tight`, which gained. Taking a run's span from its first and last *sampled* key made it worse
than before (1.175 and 1.207): files begin at like keys, and there the bytes were many and the cover seemed none. Runs now tell their true ends.

**What it costs.** A fifth of the windows of `nightly` are decoded and coded once more. From a profile we put that at 3% of the tasks' CPU time.
A job on one machine divides and foresees nothing. Local `wordcount` and `kmers` took 0.99 and 1.03 of their CPU time (least of five, busy machine).

**What is left.**

- *Unsorted input hides its hot sites.* A split then has a twentieth of a sample's depth, and no error comes near the threshold. With reads collated
  by name and `--min-alt-reads 2`, the largest part stayed at 283 kB, three times the others.
- *After the ideal end of the maps,* `nightly` takes about 0.45 s for its last splits, 0.2 to 0.4 s until parts are made (a hundred reducers share
  8 cores), 1.2 s to copy them where the bound allows 0.9, and 0.15 s to commit and tell the client. Copies now go first to workers that do not reduce,
  since a reducer's port may still be awaited by segments; that was not measured by itself.
