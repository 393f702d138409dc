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

The figures below are from before [the files were mapped as they are hashed](old-and-new-files.md#one-pass).
`sluice-lab simulate biobank-night` adds 500 genomes to 100,000, with five top-up lanes and five withdrawals. Its clock begins with their adoption.
The roofline is 75 s, in which the storage delivers their 7.5 TB at 100 GB/s. The 852 GB of pileups and their 914 GB of copies could cross the switch meanwhile.

| single runs, in seconds | committed | delivered |
|---|---|---|
| `biobank-night`: the map finds the hashed files in the page cache | 125 | 141 |
| the same with `--charged`, lightly optimized, at a load of over 100 on 32 cores | 167 | 184 |
| `biobank-night-uncached`: it reads them again | 190 | 207 |

Of the 141 s, hashing takes 77, mapping 13, the rest of the append 13, the sums 22 and the delivery 16. To come near the roofline, the map would have to hash as it reads, and a range's
sums be shared among threads. Neither is built. In the charged run the leader used 58 CPU seconds, 41 of them for flushes, and its longest step took 0.42 s.

The store's costs come from real processes of an optimized build on a busy machine. They counted 300 samples of 400 kb, which had 2 GB of BAM, 72 MB of pileups and 2.1 MB of sums.

| for one core | MB/s |
|---|---|
| hashing | 1,700 |
| pileups that are written into a batch; merged | at least 170; 270 |
| pileups that are added to the sums; rendered as columns | 54 to 58; 85 |
| sums that are brought up to date | 10 |

Rendering sums as sites, at 21 MB/s, is derived from a measurement within one process. A map costs what it does in `customer` for a BAM file of 48 GB.
A genome has 1.7 GB of pileups, and the sums are assumed to have 62 GB.

## What a rebuild costs

`biobank-rebuild` counts all 100,000 genomes from nothing, in 98 rounds. It models one rack's share: an eighth of the machines, slots and storage, on an eighth of each genome. With `--charged`, at `801e12f9`, it was delivered after
**20,629 s, or 5.73 hours** (one run), against a target of six and a roofline of 4.17. The appends took 4.88 hours and the first sums 0.85. Rounds do not overlap, so the storage idles for a seventh of each.
The leader's longest step took 0.11 s, but it has an eighth of the workers there.

`biobank-three-rounds` checks that share at full size, on 3,072 genomes. Uncharged, its appends took 547 s, against 461 s for reading, and its first sums 95 s. From that we had extrapolated 5.8 hours.

We first suspected that the rebuild hung, since a lightly optimized build had not ended after 14 CPU minutes. It has 18 million messages, and the optimized build needs 11 minutes for them.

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
