# Showing a job without slowing it

All figures are from a machine that was busy with other work (a load of 40 to 80 on 32 cores).

**The problem.** A job on 1,000 workers has hundreds of thousands of transfers (255,460 in `simulate lab-thousand`),
and the thread that would record them is the one that refills slots.

**The trace is sums, not events.** Each worker has 192 buckets of time for each of four activities, and the buckets
double in width when the job outgrows them. In a profile of the first 150 s of `simulate thousand`, the trace and the
reports that it samples were under 1% of the samples; the planner's `balance` was 63%. That job (150 TB, 1,339,457
transfers) is 753 kB of JSON, and a redraw of its page took 60 ms in headless Chromium (median of 11), once a second.

**Browsers get a proxy.** The schedulers' certificate is from a private authority and names no host, so a signed
link to a scheduler would greet every analyst with a warning, and would die with that scheduler. `sluice dashboard`
is an ordinary client instead. Its secret is in the path, as a cookie for 127.0.0.1 goes to every port of a shared
login node. Scripts use client certificates; curl takes the first certificate of a file as its own, so the holder's
now comes before the authority's.

**Wrong at first.**

- A straggler was a worker that mapped on after nine in ten were done. That passed in the simulator and missed a real
  job on four workers with one slow file: it took 4.12 s against a bound of 0.37 s, and was said to be limited by
  mapping. The file was two splits, each got a second try, and so all four workers were busy to the end. The verdict
  now also looks at how long the last tenth of the input took.
- The picture of the workers first mixed the colours of mapping, sending and receiving. On 48 real workers it was
  mud. Now mapping is a pale ground, and only the busiest other activity is laid on it.

**What the pictures showed of the engine.** After the leader was killed in a 48-worker lab, no worker mapped for the
2 s in which the new leader waits to hear what they hold. And the time left runs low all through the first job of a
kind, by the reduce and the output's copy: 49.7 s was planned and 54.3 s taken in `simulate lab-thousand`.

## The job's own terms

A user saw "wave 3" and "stage 1", and could not tell which part of her genome was done. The leader cuts the waves, but knows nothing
of genomes. The client could name them if it had the reference, but a browser or `sluice status` elsewhere has not. A worker could, at the price of a message and of
state that a new leader lacks. So the client sends a *legend* with the job: the stages' names, and up to 256 contigs with their first keys. When the job
ends, only the names are kept. In a genome of many small contigs, a range is given by the nearest ones that the legend has.

The leader is not told when a worker packs the reference. Until the first split is mapped, the progress line therefore names both things that the workers may be doing.
