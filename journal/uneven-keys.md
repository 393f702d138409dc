# Uneven keys

**The problem.** Partition bounds come from the first 2 to 8% of the input that is mapped. The pieces
were already in random order, but a worker finished a piece before it began another, and a small
file is one piece. So the sample held the beginning of each file. Where the keys follow the place in
the input, nearly all records then went to the last partition. `sluice-lab bench skew --keys words`
shows it: 64 lists in alphabetical order took 4.1 times their bound.

**The choice: stratified sampling.** The input is divided into 16 strata for each worker. Until the
plan is chosen, workers first map a small probe in each: 2% of it, and at least 32 kB. Probes are
ordinary splits, so nothing is read twice, and recovery needs no new rule. A probe's keys are
weighted by its stratum, which keeps a fast worker's files from outweighing a slow one's. A job that
is behind waits for its probes, but never beyond 8% of the input.

The first design probed the start of each stratum. That fails on many files that are each sorted,
because all probes then fall on the same few keys. Each file's probes are now shifted by a different
amount. Small files share a stratum, or a job of many gzipped files would try to split every one.

Jobs with bound hints or stages were not probed, until [waves needed it](layout.md). Their hints stand in for what is not sampled, and
waves need each file mapped from its start.

**Measured** with TLS on 32 workers and 4 slots of 10 Mbit/s, seed 1, one run each on a busy 32-core
machine. Every answer was right.

| `--keys` | bound, s | before | with probes |
|---|---|---|---|
| `words` | 17.1 | 4.10 | 1.21 |
| `kmers` | 13.6 to 13.9 | 1.14 | 1.19 |
| `site`, with ports of 0.5 Mbit/s | 7.4 | 10.2 | not probed |

`kmers` gained nothing. Any stretch of its genome has much the same k-mers as any other, so the old
sample was already fair. It therefore does not reproduce the 2.75 that was once seen on real reads.

`site` is a miss. The plan was chosen before any file had reached the site, so it had several stages
and three reducers. The 46,000 alleles then had to be broadcast to every worker, which was 7.8 MB of
the 9.9 MB sent and is not in the bound. Even in one stage the site's rows would leave by one port,
because a partition bound cannot fall between two alleles of one position.

The `words` of this page are now `--keys lists`. [Dividing partitions](dividing-partitions.md), [compressing parts](compressing-text.md)
and [mending guesses side by side](splitting-text.md) were all built later, in other ways than those below.

**Rejected, or not built.**

- *Splitting a partition while the job runs.* Map outputs are already divided by the committed
  bounds, so this needs a reduce that reads part of each segment, and digests that name the part.
- *Many small partitions, balanced by their observed sizes.* This is simpler, but does not help
  here: bounds from the start of sorted files leave nearly everything in one partition, however many
  there are.
- *Compressed parts.* Text output is two thirds of the bytes of `words`. But a later job reads the
  parts as they are stored, so the compression belongs in the transfer, whose length is granted
  before it begins.
- *Mending wrong guesses side by side.* Only the first wrong split of a file has a certain start. The
  others could be given their neighbour's end as a likely one, but jobs are promised that a start
  that they are given is certain.
