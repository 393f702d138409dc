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

At first the gene and one allele missed their targets. These are the means of ten questions on the idle cluster, in two runs at `535c3770`.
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

**What stood in the way** was a range's fixed cost of 40 ms, and the 28 ms before it. Neither is waiting for a disk or for the network. I had guessed 10 to 20 ms for the range. Its profile is flat, and it has 5,000 page faults,
since a new process builds 16 MB of names and heads in order to answer once. With `glibc.malloc.hugetlb=1` the faults fell to a third, but the CPU time did not move on our busy machine, so we left that.
[The second pass](#the-second-pass-a-ranges-fixed-cost) took most of that away.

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

## The second pass: a range's fixed cost

All figures from here on are from a host of 32 cores with a load of 60 to 200, so they are CPU time and counts. CPU time itself moved by half with that load, and page faults did not.
The new builds inline nothing across their units of compilation, which the old one does. The cohort has 10,000 generated people, each under several names. So the gene has the benchmark's 205,000 lines, but in 1,950 rows, and they pack better.
The store has two copies.

A profile of the frequencies had 45% in the kernel, nearly all for 65,000 page faults, and a quarter in listing and sorting the names. We had guessed that names rise from one layer to the next and need no sort. In this cohort they did not.

| For one question, on the workers | Frequencies: CPU ms | faults | Rare carriers: CPU ms | faults | One allele: CPU ms | faults |
|---|---|---|---|---|---|---|
| before | 660 to 700 | 65,000 | 800 to 900 | 70,000 | 1,030 to 1,110 | 23,000 |
| only the doubtful names are decoded | 540 | 36,000 | 690 | 43,000 | 1,100 | 20,000 |
| and executors serve any user | 250 | 2,200 | 390 | 4,700 | 930 | 20,000 |
| and they keep their freed memory | 220 | 240 to 540 | 350 | 1,600 | 650 to 760 | 3,800 to 13,000 |

The second line is the new build after a pause of ten seconds, and the third is the new build with too little memory for the last change. The allele's faults vary, since a call of over half a second loses its executor.
In the one calmer minute, the old and the new build took these medians of ten, in turn.

| Milliseconds | One base's sites | A window's carriers | The gene's carriers | Its frequencies | One allele |
|---|---|---|---|---|---|
| before | 53 | 113 | 296 | 256 | 350 |
| after | 22 | 43 | 114 | 68 | 266 |

**Only doubtful names are decoded.** One pass hashes each layer's names where they lie. A name goes through the old comparison only if its hash repeats, if one of its members has left, or if a member without a layer has it.
Carriers are sorted by name within their row, and only a `.pgen` still orders all samples. We also designed a rule on sets of members, for which a layer would store the head that it was made under.
That costs nothing in a cohort without a top-up, but the same as the hashes in any other, and changes the stored form.

**Executors of look-ups serve any user,** and wait ten seconds. They keep no name and no byte of a part between calls, so a withdrawal, a revoked right or a new version has nothing to clear.
An executor is replaced after a minute, which also wipes what it has freed. The list of samples that we had meant to keep there would now save a quarter of a step, and was not built.

These smaller changes were each measured by themselves.

| Change | Gain |
|---|---|
| The client checks a small answer on its own thread. | It starts 32 threads fewer, and makes about 1,000 calls of `sched_yield` fewer. The sites at one base took 19 ms of its CPU, and now 13. |
| The client's allocator takes memory in larger steps. | 3,700 faults in place of 5,100 for the gene, and 76 ms of CPU in place of 82. |
| A part's names are one string. | One allele from a folder takes 26,600 faults in place of 33,000, and 820 ms of CPU in place of 940. That includes the change above. |
| A window's heads are decoded only up to the last row that is asked for. | 280 ms of CPU in place of 340 for 200 genes of 300 exomes. |
| A range starts no thread for a layer that has come from S3 already. | 123 threads in place of 1,130 for the gene. |
| Eight threads make the text, in place of four. | It takes no less CPU, and its time was lost in the noise. |

**What stands in the way** is in three places. A range still takes about 15 ms of CPU, since it opens and hashes 98 layers and passes over their names. Only larger layers would change that, and each withdrawal would then index more samples again.
The gene's 13 answers are too large for the control connections, so they reach the client's port one after another, each with a handshake. We left the bound of 16 kB alone, since it is a promise.
And no text is made until the last has come. For one allele, 40% of the holder's time is the decoding of 100,000 pileups, and the client writes their cells on one thread.

### From a folder

The same cohort was exported. From a disk the gene took 0.10 to 0.14 s in that calmer minute, and 0.29 s at a load of 70, with 450 to 650 ms of CPU. The old build took 600 to 790 ms. The faults fell from 36,000 to 16,000.

From a stand-in for S3, with 40 ms a request and 80 MB/s a connection, it took 0.8 to 1.1 s at a load of 60. It makes 118 requests for 46 MB, which is all of the index. About nine rounds of them follow one another, so the least is 0.4 s.

### 200 genes and the relatives, at two sizes

These are exomes of 13.6 Mb in a folder. The genes have 1,600 exons and 833 kb. Each figure is scaled along the line through the two sizes, which is far, but a layer has at most 1,024 samples and shares nothing with the next.

| CPU seconds | 100 exomes | 300 exomes | Scaled to 100,000 | On 32 cores | Target |
|---|---|---|---|---|---|
| the carriers under 1% in 200 genes | 0.21 | 0.36 | 72, for 4.5 million lines | 2.3 s | 1 s |
| the relatives of 100 samples | 2.2 | 7.5 | 2,600 | 82 s | 60 s |

So the first needs about 70 cores and the second about 45, besides the client's share. Neither holds on one machine of 32. The first is from before the change to the heads. Most heads in an exon's window are the errors of single reads beside it.

### What the index costs now

| In a folder | Batches | Index | Share | Mapping and sums | Indexing | Share |
|---|---|---|---|---|---|---|
| 1,000 genomes of 48 kb | 46 MB | 0.49 MB | 1.1% | 15 CPU s | 0.6 | 4% |
| 400 exomes of 679 kb | 51 MB | 7.4 MB | 15% | 14 CPU s | 2.8 | 20% |
| 300 exomes of 13.6 Mb | 616 MB | 111 MB | 18% | | | |

The batches include the ledger, which the earlier table left out. The CPU time of an update was divided at the first sample of a profile that lay in the index's writer.
Exomes miss both targets, of 3% and 10%. Their cost is in the windows of about one read's depth, and leaving those out would send a question about a gene's whole span to the pileups. We kept the speed again.

## Two answers that differed

An answer to `--alleles` had once differed between a store of version 7 and its ordinary output. We counted a cohort both ways under six sets of options, with version 7 and with 8, and asked all 24 outputs about their indels and SNVs.
Every difference was at an indel in a repeat, whose other spellings have no rows in an ordinary output. With `--sites`, only version 7 differs, since version 8 keeps those reads in the listed row. The missing calls and the `QS` are as documented.
But carriers had an `AC` and an `AN` that left the uncalled samples out, with no warning, and `--min-gq` dropped such a carrier's line in silence. The first now warns, and the second is refused.

A short file of alleles of another assembly matched nothing, since `REF` was compared only at rows. A sample of 32 of the whole file's alleles is now compared with the store's letters, or else with the client's reference. That costs one more round.

## Beside other tools, before the second pass

These are three runs of `sluice-lab bench questions --look-ups 200` at `535c3770`, on one host of 32 AMD EPYC cores, with TLS and all data in the page cache. Its 4 workers of 8 threads talk over loopback.

| Seconds | 95%, at 8 a second | Target | Alone | bcftools | plink2 | DuckDB |
|---|---|---|---|---|---|---|
| the carriers under 1% in 40 kb, up to 206,000 lines | 0.25 to 0.27 | 0.1 | 0.16 | 263 | 0.16 | 0.08 to 0.10 |
| its frequencies | 0.27 to 0.29 | 0.1 | 0.21 | 10 | 0.04 | |
| one allele's counts in all samples | 0.40 to 0.41 | 0.3 | 0.31 | 1.9 | | |
| the carriers in 200 genes, of only 1,000 exomes | 0.22 to 0.23 | 1 | 0.11 | 2.3 | 0.05 | 0.04 |

plink2 lists no carriers, and only writes the rare rows' genotypes. DuckDB's time leaves out its start. bcftools ran once, with up to nine questions side by side.
The gene's `.pgen` took 0.3 s and its coverage 1.7 s. The relatives of 100 of the exomes took 0.8 s.
