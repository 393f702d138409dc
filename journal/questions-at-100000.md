# Questions at 100,000 samples

## The problem

The index of calls had been timed only on 20,000 samples of one window, and `bench questions` had run only on 2,100. On 100,000 samples of five short contigs, with 100 batches, the rare carriers took the holders
0.47 CPU seconds for 29,000 lines. A profile showed that nearly all of it was the same in every range, and had nothing to do with the answer. Each holder opened every batch to learn the samples' names, and put those into a hash table to match the layers' digests.
All its threads also read blobs, and checked their hashes, under one lock.

At full size that is worse. A batch's blob of a range then has 2 GB, and opening it reads 1 MB of hashes.

## The benchmark's shape

It had 16 workers of 2 threads, on ports of 100 Mbit/s. The cluster that is meant has 64 cores and 25 Gbit/s a machine, and the lab's switch [carries 500 Mbit/s in all](lab-switch.md). A gene's answer has about 2 MB when it is packed,
so those ports alone would take over the target. The benchmark now has 4 workers of 8 threads on loopback, with TLS and slots. That adds no delay to a round trip, and meters nothing.
It is harsher than that cluster in two ways. All processes share 32 cores. And a genome of 40 kb has a range for each window, so the gene pays a range's fixed cost 14 times or more, where a real one would once.

Its reads are now compressed at level 1, are not counted by the generator, and are made while the last night is stored. Storing 100,000 samples took 302 s, and the exomes 130 s.

## What was changed

| Change | Why this way |
|---|---|
| A layer lists each of its samples with their members, and which members it has whole. | A member's labels never change, so the layers say all that the batches did. One sort finds the samples whose members differ. We thought of a rule on sets of members alone, which would cost nothing for each sample. But a top-up leaves most layers with a stale sample, and the rule then needs many cases. |
| A part says where its blobs end, and its batches are opened when they are first needed. | A bisection finds where they stop. Having the leader send no batches would fail the questions that turn out to need some. |
| An executor's threads borrow a blob's reader, and hold no lock while they read. | |
| The threads that read pileups take ranges of members, and not of names. | Names need not follow the batches, and each thread then went through every batch's directories. Coverage now has such shares too. |
| A frame has a row's shared cells once, and the client writes one frame's text while it makes the next. | |
| A `.pgen`'s genotypes come from the index: a stretch says who is missing, and a cell who has the allele. | One row is spelt out at a time. A window for which the index lacks anybody is still counted from pileups. |

These were not timed one by one. The `.pgen` of 542 rows had taken the holders 6.2 CPU seconds, and that of 4,731 now takes all nodes 1.8, on another machine.

## Where the time goes

[The figures](../docs/reference/performance.md#rare-carriers-among-100000-samples) miss the targets for the gene and for one allele. These are the means of ten questions on the idle cluster, in two runs at `535c3770`.
Each line does what the one above it does, and more. A shell's start, of 1.5 ms, is in all.

| Command | Milliseconds | What it adds |
|---|---|---|
| `sluice --version` | 8, 10 | the process and its grammar |
| `sluice status` | 17, 17 | TLS, and a request |
| the sites at one base | 44, 46 | the topic, the audit log, the plan and a selection, with a new executor for each |
| the rare carriers in 30 bases | 86, 87 | one range's index: 98 layers and 100,000 names |
| the same in a window | 104, 119 | its cells, and an answer in a slot |
| the singletons' carriers in the gene | 127, 130 | all ranges side by side, which take 1.2 CPU seconds of the 32 cores |
| the rare carriers in the gene | 170, 173 | 206,000 lines, in a transfer from each range, as 12.6 MB of text |
| the same into a pipe | 173, 181 | |

Under load the median was 0.20 s and 95% took 0.26 s. The least that this host needs is about 35 ms: 17 to start and connect, 5 to read and hash a range's 4 MB of index, and about 10 to write the text.

**What stands in the way** is a range's fixed cost of 40 ms, and the 28 ms before it. Neither is waiting for a disk or for the network. I had guessed 10 to 20 ms for the range. Its profile is flat, and it has 5,000 page faults,
since a new process builds 16 MB of names and heads in order to answer once. With `glibc.malloc.hugetlb=1` the faults fell to a third, but the CPU time did not move on our busy machine, so we left that.
The next step is an executor that stays, and keeps a version's list of samples, which is the same in every range. It would have to forget them at an erasure. Larger layers would help too, once they can be merged without their pileups.

The frequencies were slower than the carriers, though their answer is small. Their plan listed all samples, and no longer does. The list of samples is now also sorted only if it has to be. Neither change has been timed.

One allele's counts take 0.6 CPU seconds on one holder of 8 threads, and about 0.1 s on one thread of the client. Decoding the pileups is the largest item, and [another layout](next-store-format.md#options-that-lost) would spare most of it. Listing the names, in two parts and twice at the client, is done on one thread.

## What the index costs

| | Pileups | Index | Share |
|---|---|---|---|
| 100,000 genomes of 40 kb | 2,311 MB | 47 MB | 2.0% |
| 1,000 exomes of 13 Mb | 2,021 MB | 525 MB | 26% |

A window whose pileups have under 96 bytes on average is now left out of a layer, and only that layer's samples are read from pileups there. That was meant for a real exome, most of whose windows have one read, and it was not measured on one.
It does nothing for the benchmark's exomes, where it left out 2 windows of 45. Three quarters of their index were stretches: where the depth is 1, each base of low quality ends one. Those are now compressed, which came after the figures above.

Leaving such stretches out would bring the index to about 6%. But `AN` on X and Y needs them, and so does a `.pgen`, so those would read an exome's pileups. We kept the speed. Indexing only the deep blocks of a window would give both, and is not built.

## Not measured

- 200 genes of 100,000 exomes. They would touch about 190 ranges on as many machines, at about 60 ms each, and send the client eight times the gene's lines. That suggests about 0.5 s.
- The relatives of 100 among 100,000. The gene has too few markers. Among 1,000 exomes the nodes took 19 CPU seconds, which would be 1,900 for 100,000, and the client [about 11](questions.md#kinship).
- What the index adds to a night's CPU time.

## Two answers that differed

An answer to `--alleles` had once differed between a store of version 7 and its ordinary output. We counted a cohort both ways under six sets of options, with version 7 and with 8, and asked all 24 outputs about their indels and SNVs.
Every difference was at an indel in a repeat, whose other spellings have no rows in an ordinary output. With `--sites`, only version 7 differs, since version 8 keeps those reads in the listed row. The missing calls and the `QS` are as documented.
But carriers had an `AC` and an `AN` that left the uncalled samples out, with no warning, and `--min-gq` dropped such a carrier's line in silence. The first now warns, and the second is refused.

A short file of alleles of another assembly matched nothing, since `REF` was compared only at rows. A sample of 32 of the whole file's alleles is now compared with the store's letters, or else with the client's reference. That costs one more round.
