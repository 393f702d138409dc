# Nights on a cohort store

A night must cost what its new files cost. The cohort store makes that possible on the workers. This page
is about the leader, which has to run appends, versions and merges without giving up any promise of an
ordinary job. The code is in `coordinator/src/job/goal.rs` and `coordinator/src/job/cohort/`.

## Steps are plain jobs

An append, a version and a merge are each a job of one stage whose partitions are the store's ranges. So
they inherit the digests, the check of the totals, the retries and the copies. A `Goal` answers what differs:
which stored blobs a reduce reads, what it is told, and what its parts become.

I weighed three ways to number and record the steps, and built only the last.

| option | for | against |
|---|---|---|
| Hidden records in the catalog | A new leader takes a step over. | Every list, quota and audit must leave them out. Each step waits for two more entries of the log. |
| The user's job number, closed and reopened for each step | Nothing is hidden. | A late report of one round passes for one of the next. |
| A fresh number that only this leader knows | Nothing is stored, and nothing can be confused. | A new leader begins the step again. |

A change of leader therefore costs one round of at most 1,024 files. Their runs have usually been kept,
so only their shuffle is repeated. A kept run carries the number of the user's job, by which `--reuse none`
retires it.

A job that delivers the whole VCF goes on as an ordinary job after any failure of a step. That is one rule,
but it means that a bad file is met twice.

## Merging

Batches whose sizes lie within a power of four are merged when there are four of them, or when they make more
than half of a full batch. A unit test runs 2,000 nights of 1 to 700 files. No more than 14 batches are ever
small, and members are rewritten five times at most on average. An erasure rewrites only the batch that has the member.

## What a night costs

Six nights of 100 tiny SAM files each, on four workers of two threads, were committed after 0.10 to 0.17 s.
The machine had a load of about 100 on 32 cores.

`sluice-lab simulate biobank-night` adds 500 genomes to 100,000, with five top-up lanes and five withdrawals.
`biobank-round` adds 1,019 instead, which fills a batch. These are single runs, in which the leader's own time was not charged.

| seconds from the submission | `biobank-night` | `biobank-round` |
|---|---|---|
| the roofline: reading the new files at 100 GB/s | 75 | 153 |
| mapped | 76 | 155 |
| appended, with two copies | 104 | 203 |
| committed | 124 | 242 |
| delivered | 146 | 282 |

The model's costs were not measured on the store. A map costs what it does in `customer` for a BAM file of 48 GB.
An append, a summary and a rendering cost what a reduce of one stage does for each byte that they read. A genome has 1.7 GB of
pileups, and the sums are assumed to have 62 GB. Each new file can be read by 32 of the 256 workers.

Most of the 71 s above the roofline go in reducing and rendering. There are 1,024 ranges, so a machine works
on four of them with four of its 64 cores. Sharing a range among threads would gain most. In the first run
the shuffle also sent 1,080 GB for 852 GB of map output. The leader took a worker for sick there, which moves its partitions, but I did not
confirm that this was the cause.

Counting everything anew was not simulated, since one round takes the simulator two minutes. By the table, 98
rounds take 5.5 hours, and the pass that makes the first summaries takes another. That misses the target of six hours. A store has one
append at a time, so the storage idles for a quarter of each round. Beginning the next round when the last is mapped
should bring the whole to about 5.2 hours.

## What the simulator found

The variation `cohort` runs random nights with every kind of edit under random faults. It compares each version with the
files that its job was accepted with, and at the end searches every disk and trash for withdrawn files. It found no wrong answer, but four other bugs.

- A reduce could begin before the log knew its blob's id. If the leader then fell, no erasure could name that blob. Reduces now wait for that entry.
- An abandoned append went to the trash, and stayed there if its file was dropped before it became a member.
- With lasting cuts, a range was gathered at the worker that had most of it, which could not reach the rest.
- A damaged copy stayed for good on a worker that had ceased to be a home.

## A corrected sex

A trial by a user found that `--deliver changes` missed a sample whose sex alone was corrected. The sexes are left out of a summary's key on purpose, since they grow
with the cohort, and so nothing compared them. Putting them into a member's identity would have mapped her files again, and keeping them with every version would cost the catalog
a megabyte a night at 250,000 samples. So the engine has *remarks*, which are what the options say of single labels. A version keeps only their hash. When that differs, the review
reads the baseline's own summary, which has its sexes anyway. An ordinary output keeps them in its provenance, which already has a record for each file.
