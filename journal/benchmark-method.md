# How the benchmarks measure

A benchmark that the engine could flatter would steer all speed work wrong. These are the choices made against that.

## Where each figure comes from

| | |
|---|---|
| `wall_s` | the benchmark's clock, from before `sluice submit` starts until `sluice wait` has returned |
| `bound_s` | the read rates that the lab set, the moments at which it started each worker, and the port rate with no allowance for headers |
| bytes in the bound | map output less the reducer's own share and less what was mapped twice, and one copy of the output; never more than the meter saw |
| `peak_transfers`, `refill_s` | the meter alone |
| `slot_use` | those shuffle bytes over what K long streams carried in the calibration, from the meter's first transfer to the engine's `shuffled_s` |
| `slot_use_overall` | the same for all payload and the whole job, from the meter alone |
| `correct` | the fetched output against the generator's own answer, in full |

Packets do not say what they are for, so `bytes`, the phases and the end of `slot_use`'s window are the engine's word.
On `nightly` the switch is mostly idle by design, so `slot_use` is low there and means little.

## The nightly job

Each file is hard-linked to two workers, so that holdings follow speed and not the order of starts. The workers are
started once to have the files adopted, and killed. The job is then submitted as the first of them starts again.

`nightly-tight` and `nightly-loss` need to know how much this build sends. A local run would give the bytes of one
large installment, and not those of many small ones, so both first run the whole job undisturbed. That also gives
`nightly-loss` a like run to be compared with. Its victim is found at the meter, as the fastest worker among those that
hear from many senders. A fault that comes after the commit fails the benchmark.

In `night`, a small job alone has all workers; one that arrives in the first seconds of the night has a handful. That
counts against the engine. Sizes are spread evenly on a logarithmic scale, and the files are on shared storage.

## The rivals

They change only who is admitted. `rounds` may connect its next round ahead, as the shipped policy does. `pull` and
`flood` get leases of a minute and the kernel's own timeouts: the shipped 750 ms would abort transfers that TCP is only
backing off, and charge the rival for our fence. They do keep our socket buffers. On the nightly job all three share
the input equally, so most of their loss there is the split and not the switch; `--strategy installments` separates
the two.

## What the first runs taught

All on a machine with a load of 30 to 80 from other work, one run each.

- **Fetching through the switch cannot work.** A client has one port, and 2.4 GB at 5 Mbit/s is an hour. The lab now
  lifts its limits once the meter has been read, and the fetch takes about 40 s.
- **A long transfer holds up short ones.** In `exchange`, 96% of the segments arrived in 85 s, and five reducers were
  still waiting at 164 s: each ten-second copy of output held a port that other reducers needed 15 kB from. Keeping
  copies off such ports ended the shuffle at 107 s. The guess that they could then harmlessly take idle slots was wrong:
  a copy is ready while the next segment is still connecting, so copies took all 48, and the last 19 segments waited
  19 s. A slot is now also kept for each receiver that waits. `slot_use` was 0.80 before that, and
  0.98 after, though the later run had only 150 workers and 24 slots.
- **Like runs gave like samples.** Parts of uniform keys ranged from 1.7 to 19 MB, and the largest was copied alone for
  the last 10 s. Every run offered the middles of the same 64 slices, so 400 cuts had 64 clumps to go by. Each run now
  picks its own place in the slices.
- **Shrinking the data and not the workers changes the test.** With 400 workers and 1 GB a transfer averaged 1.4 kB, and
  the meter's peak was 37 of 48, where the full 10 GB gave 48. `--workers` shrinks both, but the bytes of each pair then grow.
- **`flood` has a long tail.** With 160,000 transfers of 2 kB it had moved 73% after 21 s and 93% after 83 s, when no
  transfer had broken; it was stopped at 90 s.
