# Trying a week of nights, and an upgrade

## The question

The tests are written by those who know the code. Does somebody who has only the manual get right answers from a week of nights, and can a user of `43c42085` upgrade by the changelog?

## What was tried

All of it ran at `801e12f9` on one busy machine, with three schedulers and five workers in three racks, each with two disks.

| Tried | Checked against | Result |
|---|---|---|
| Nights of BAM, CRAM and SAM from untidy folders: new samples, top-up lanes, a replaced file, a pooled file, two samples swapped in the sheet, and withdrawals. Between them were a killed worker, a lost disk, a drain, a crash of all nodes and a restore. | the rows, depths and allele counts that a separate script took from `samtools mpileup` | All were equal. |
| Frequencies, BCF, and one sample's coverage | `bcftools +fill-tags`, `bcftools view`, `samtools mpileup` | All were equal. |
| One table as both sample sheet and sexes, saved in 72 ways | the plain table | 55 gave the expected output, 7 had a sample renamed on purpose, and 10 were refused. |
| A cluster of `43c42085`, upgraded, with further nights, look-ups and a withdrawal | the old program's VCF | They were equal. |
| The old tutorial, and the 16 old tests of the Python client | | The tutorial ran. Three tests failed, each for a change that the changelog names. |

## What got in the way

| Found | Now |
|---|---|
| The changelog said to stop the cluster, and the only command that the old program has for a local one deletes it. | It names `cluster stop`. |
| A night with one more option called every sample new and did not say why. On a large cohort that writes the whole VCF. | It warns, and names the job to give to `--since`. We kept the default, since unchanged samples' cells do differ under other options. |
| `data put` onto an existing data set advised removing it. | It advises `data add`. |
| A drain stopped that night's adoption, with "1 of --expect-workers in place of w2". We had never set that option. | The drain says so, and the message is plainer. |
| A night that read no file said that it had mapped 36.9 MB on 0 workers. | `map` leaves out what was reused. |
| A region beyond its contig's end, as from another assembly, silently had no carriers. | It gets a warning. A refusal would break scripts that tile the genome. |
| Python could ask a data set's output questions, but not fetch it. | It has `fetch`. |
| The tutorial ended before the first night. | It has one, and two questions. |

## What we left

**Samples that have not changed can be listed as changed after a first night with `--adopt`.** That happened in three of seven tries. We first suspected the keys of unproved copies, which was wrong.
In each of the three, a worker had mapped bytes that another had sent it, before the file had a hash. Nothing proves what such a map read, so the output rightly does not vouch for that file, and the next night delivers her again.
The counts were right. The manual now says so.

**A forgotten worker stays in `sluice nodes` as down.** We tried leaving out those that are down and off the roster (`d06af141`), and a test of drains failed. The catalog can name a worker that was never on the roster,
and an operator must see when that one is drained. Nothing records which of the two a worker is, so we took the change back.

**A question about the whole genome has a fixed cost in a cohort store.** We made 40 samples of a panel on a reference of 3.1 billion bases, whose store had 1,008 ranges, on three workers of two threads.

| `--carriers` | Seconds | CPU seconds of the workers; of the leader |
|---|---|---|
| everywhere, from the store | 3.0, 7.1 | 4.8, 5.0; 0.6, 0.8 |
| in 1,000 bases, from the store | 0.15 | |
| everywhere, from the first night's ordinary output of two parts | 0.15 | |

In a profile of all nodes, 44% went into starting a process for each range. About a tenth was the leader's, which goes over all of a worker's ranges whenever one ends.
Both should shrink as the ranges spread over more workers, and neither grows with the samples. To keep an executor from one range to the next, its thread would have to be kept too, since the kernel ends it
with that thread. It would also need a pool for each niceness and number of threads. We did not build that.
