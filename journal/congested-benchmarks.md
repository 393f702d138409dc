# Benchmarks in which the switch is the limit

## The problem

The customer's shuffle takes longer than their mapping. Our main benchmark, `nightly`, left the
switch half idle, ran without TLS, and gave the engine sorted files that were already cut by region.
It showed 1.02 times the bound and could not show anything else. Its bound also moved with the bytes
that a build chose to send, so sending less would have earned nothing.

The `congested` benchmarks fix the ports' rate, and are judged against Tm, the time that mapping
alone needs. [The lab's guide](../crates/lab/README.md#benchmarks) defines them.

## Where we start

Commit `0f80847` in the lab of `b7673e4`, with TLS, on a quiet 32-core machine. Each is a single run
of seed 1. The four that ended gave the right answer.

| | seconds | Tm | ÷ Tm | ÷ bound | bytes before the commit ÷ input |
|---|---|---|---|---|---|
| `congested` | 68.4 | 24.9 | 2.74 | 1.25 | 0.041 |
| `congested-loss` | 69.9 | 24.9 | 2.80 | 1.30 | 0.042 |
| `one-copy` | 67.6 | 53.2 | 1.27 | 1.24 | 0.041 |
| `congested --policy dynamic` (`b7673e4`) | 90.4 | 24.9 | 3.62 | 1.61 | 0.043 |
| `congested-400` | over 251 | about 50 | over 5 | | |
| `congested-sick` | over 167 | about 25 | over 6 | | |

- `congested` has mapped everything after 25.3 s, and spends the other 43 s on the switch. The
  analyst has the output after 115.8 s, because its 27.6 MB leave through one port.
- The lost reducer costs only 2%, since mapping its 251 MB again hides behind the long shuffle. A
  faster engine will not have that cover.
- The last two were stopped by time limits that we had set too low, expecting 3 times Tm.
  `congested-400` had reduced 131 of its 150 partitions after 191 s and 149 after 251 s, so it has a
  long tail, whose cause we did not trace. `congested-sick` had reduced 126 of 136.
- The rival maps in 28.2 s, so handing out blocks is nearly as good as planning shares. It loses on
  the switch, with up to 48 transfers on 12 slots and 84,000 dropped packets. It had delivered nearly
  all after 67 s, and the remaining few transfers took 22 s. Only one block size was tried, 3.2 MB.

## The bound

**Tm with holders is a flow problem.** We considered a max-flow search over the time, and taking the
end of the planner's own best shares. The first is more code. The second is an upper bound on Tm, so
a worse planner would have looked better. Instead the planner only ranks the workers, and the lab
computes for each set of the last few how long its own files need. Any set gives a true lower bound.
A test compares the result with all 255 sets of eight workers, in 200 random layouts.

We expected whole-genome files to push Tm well above the 25 s that the speeds are set for. With two
copies they did not: it is 24.95 s, of which the lab's allowance for reading ahead takes off 0.05.

**Output may cross early.** The old bound added the output's second copy after the last map. An
engine that finishes some keys early would beat that, so the output now counts like map output. The
bound also assumed that all input yields alike. Unsorted files need not, so with them it uses only
the total. A run that beats its bound now fails.

**Remote reads.** The bound of `one-copy` lets a worker give away input at its port's rate, as far as
the switch has room. That suits workers which are limited by their processors. The lab's workers are
limited by their disks, which a remote read also uses, so no engine can beat `map_bound_s` there. We
kept the lower figure as `bound_s`, and report both.

## Faults that do not assume a design

The moment of a loss is a share of the input mapped, and that of a sickness a share of the
undisturbed time. A victim used to be a worker that heard from many senders, but a design with a
broadcast makes that true of all. It is now the fastest of those that have gathered at least a
quarter as much as any, not counting each one's largest sender.

## The cohort

Growth adds variants at a density of f^-1.5 below a frequency of 1%. The constant was chosen by
calculation, so that about 2% of the positions vary among 1,200 people. `nightly`'s files are
unchanged: the old and the new generator wrote the same bytes for a cohort of 41 files.

## Checks that could not fail

In Rust `None` is less than any `Some`, so `wall_s > bound_s` held when the bound was missing, and so
did the benchmarks' own check of the peak. Figures are now read by a function that fails without
them. The 400-worker test did nothing on fewer than 16 cores; it now runs 25 workers for each core.
