# The same reads in two files

**Problem.** A folder with a BAM file and the CRAM that was made of it gave twice the depth, with status 0. So did a merged file beside its lanes. Their bytes
differ, so no hash of the files shows it. And `ann/Aligned.bam` and `bob/Aligned.bam`, without read groups, became the one sample `Aligned`.

**Choice.** Each mapper sums a hash of every read's position, strand, end of its pair and bases, for each read group (`pileups/src/count/fingerprints.rs`). The sums travel
with the run and are kept with it. When the input is all mapped, they are added up for each file and compared within each sample (`protocol/src/fingerprint.rs`). Each split is
in exactly one map output in use, so the sums are right after any fault for the reason that the counts are. A mapper also says if a sample has nothing but the file's name.

## What is hashed

Qualities, CIGARs, tags and the other flags are left out. CRAM rewrites some of them, and recalibration and the marking of duplicates change others, and those copies are the ones that lie
in one folder. There are two sums, one of the reads that count and one with those that a filter drops. The first finds a copy from which the duplicates were removed, and the second one in which they were marked.

## Names

Lanes of amplicons can agree in every position and base, so names must decide. But the reader of CRAM skips their blocks.

| option | why, or why not |
|---|---|
| Hash every name. | Every slice of CRAM would decode its names. Not built. |
| Read both files again after a match. | It needs a new kind of task and its recovery, and reads a file that was to come from kept pileups. Not built. |
| Hash the names of the reads at the lowest position. | Chosen. The lowest of two lowest is the lowest of all, so this adds up like the sums, over splits and over lanes. A sorted CRAM file decodes the names of about one slice in each split. |

Where a CRAM writer has dropped the names of those reads, their qualities decide. Two such lanes that agree in these too cannot be told from copies, and are refused.

## Merged files

A merge that keeps its read groups matches each lane, whatever the groups are called. One that has made a single group of them, or has none, is the sum of some of the sample's other
files. That is a subset sum. A depth-first search by the number of reads looked for it, within 2²³ steps for the whole job, and passed when those ran out. The samples below have replaced it.

## Regions and kept pileups

This was the case that a sum does not settle. A job with `--regions` may take the pileups of a whole file from an earlier night, and map the copy only in the regions. The sums then differ. Sums for
each window would not help, since regions end anywhere. Never reusing whole pileups would cost every query of a region its speed. So the leader maps a file again only if its
sample has several files, and has both kinds of run (`coordinator/src/job/input/same_reads.rs`).

## Cost of the sums

Against 43c42085, on one thread and generated reads of 150 bases. Instructions were counted by cachegrind on one file, of 39 MB as BAM. User CPU is for four files, 191 MB as BAM, in five
alternating runs on a machine with a load of 200 on 32 cores. The ranges overlap, so the instructions are the better guide. The rows were equal.

| input | splits | instructions | CPU before: median (range) | CPU after |
|---|---|---|---|---|
| BAM | 64 MB | +2.6% | 2.21 s (2.15 to 2.31) | 2.30 s (2.03 to 2.44) |
| CRAM 3.0 | 64 MB | +1.8% | 2.40 s (2.27 to 2.86) | 2.57 s (2.17 to 2.89) |
| CRAM 3.1 | 64 MB | +2.8% | 2.92 s (2.67 to 3.27) | 3.10 s (2.78 to 3.41) |
| CRAM 3.1 | 2 MB | +6.9% | 3.61 s (3.43 to 3.83) | 3.79 s (3.52 to 4.07) |

Small splits of CRAM cost more, since each decodes the names of a slice. The first form merged whole fingerprints for every read, and cost 3.3% of the instructions on BAM.

The job's revision was raised, since older kept pileups have no sums. The first night after the upgrade therefore maps everything.

## Samples of reads

**Problem.** One read more or less changes a sum. An independent test got doubled counts from [eight kinds of copy](bugs/the-same-reads-count-twice-in-part.md).

| option | why, or why not |
|---|---|
| Shuffle a hash of every read. | It is exact, but sends bytes for every read, and a night would have to read them for the whole cohort. Not built. |
| Sample by a hash of the name. | A renamed copy chooses other reads, and CRAM would decode all names. Not built. |
| Sample by a hash of place, strand and bases. | Chosen (`protocol/src/read_sample/`). Names and qualities are looked at only for the chosen reads. |

128 reads would miss a small chromosome, or one sample of a plate, so the first three of each are added. A split of a large file takes only the hashes under a ceiling that follows from the file's size. Otherwise
each split would report 128 reads, and decode the names and the qualities of most slices.

**What counts as the same.** Equal content is common in deep data, so each rule asks for more.

- Qualities that vary are evidence even across samples. Flat ones, and ones that the file repeats, are none.
- Names are evidence only within a sample, and only if most equal contents have them, since simulators number each file's reads from 0.
- Without either, nearly all contents that occur once must agree. By chance at most 1/e of them do. That fails for reads that tile a genome, and for deep lanes without their duplicates, so those are excepted.
- Touching regions share the reads that cross their border. Those are told by one file's reads lying before them and the other's after.

Files are sorted by content and mark, and only neighbours are compared. So there is no budget to run out of.

**Wrong guesses.** The first test of whether qualities are related counted the steps that go opposite ways. Two lanes with few levels of quality have hardly any of those, so it now counts the steps that agree. And sampled reads,
and reads with `=`, at first left the loop for plain reads, which then took under half of a test's reads.

**Older pileups.** A store's files may be archived, so neither the revision of `variants` nor that of its pileups was raised for this. The sums are still made, and a new file is compared with an older one by those, and by their first reads.

**What is found.** A random twentieth of 20,000 reads with varied qualities was found in at least 495 of 500 tries, which a test asserts. From files of 80 MB of three simulated platforms it was found in all 18 tries, beside the BAM or its CRAM. Two files
of one size need to share a tenth, since up to 4 of 128 sampled reads are excused as lying on borders. With a twentieth, 3 of 16 pairs passed. The
guide's 10% and 20% for weaker evidence are worked out from the rules' 3 and 16 of 128.

**Cost.** User CPU against df2fab9d, on four threads of an idle machine, as the median and range of three alternating runs. The rows were equal.

| input | before | after |
|---|---|---|
| One BAM of 1.28 GB | 6.85 s (6.60 to 7.19) | 7.75 s (7.17 to 7.75) |
| The same as CRAM, 551 MB | 8.96 s (8.34 to 9.32) | 9.99 s (9.92 to 10.37) |
| 32 BAM files, 1.23 GB | 6.32 s (6.13 to 6.44) | 7.66 s (7.19 to 7.76) |
| The same as CRAM, 533 MB | 8.39 s (7.86 to 8.43) | 16.22 s (15.56 to 16.71) |
| `kmers` on 176 MB of FASTQ | 4.62 s (4.22 to 4.75) | 4.65 s (4.30 to 4.70) |

Small CRAM files take twice the time, since nearly every slice has a sampled read, and decodes its names and true qualities. CRAM with `--regions` has no ceiling and should be like them, but was not timed.

A file of 25 contigs adds 4.8 kB to a ledger. Every night compares all members, which took 4.1 s for 100,000 such files, in one run of a lightly optimized build on a busy machine. A map output's description grows likewise, so
one has at most 4,096 runs, and one of over about 200 whole files no longer fits into a checkpoint.

## Trimmed copies, and three other disguises

**Problem.** [Four kinds of copy](bugs/trimmed-copy-counts-twice.md) still passed. The likeliest is a BAM beside the one with its primers clipped, in which no read keeps its place.

| option | why, or why not |
|---|---|
| Choose reads by their first bases. | A crop of that end would pass, and every rule would need new limits. Not built. |
| Choose reads by a hash of the name. | CRAM would decode all names. Not built. |
| Choose by name, but only in the file's first stretch of 512 positions. | Chosen (`read_sample/trimmed.rs`). The first slice's names are decoded anyway. |

A read of the copy lies within its namesake, on the same strand, since a mate may lie within the other too. Lanes whose reads are numbered in the order of their places have such namesakes by chance, so they must be cut alike, and have no qualities that tell them apart.
The first rule asked only for a like cut at one end. The plain model's lanes, whose reads have many lengths and few starts, were refused by it.
In a test with three depths, at least 198 of 200 cropped copies are found at each, and none of 200 such lanes is refused. A read keeps its *core*, the run of 16 qualities with the least hash, unless that is cut off. Cores first counted without the names, which [refused unrelated samples](bugs/unrelated-samples-taken-for-trimmed-copies.md).

**Other names and unrelated qualities.** This was excused as a second reading of the same molecules. But two readings have errors of their own, so they never agree in all reads. One sample's files that do are now refused.
A simulated lane with the same places and no errors is refused too, since it is byte for byte such a copy.

**Flat qualities under another sample's name.** We had written that no program can tell. That holds only for numbered reads. A sequencer's or an archive's names include the run, so those now count as evidence across samples.

**One amplicon of many** was excused as the reads that cross a border. That excuse is now denied to files whose sampled reads are piled at a few starts.

## Suspects

**Problem.** Four kinds of copy still counted twice, each with an expected failure: a trimmed part, a trimmed and renamed copy, numbered reads that were trimmed into the next stretch, and an overlap of 1%.
The plain model added a fifth with seed 2039689027, a read group that was merged from two tiny lanes. Each disguise had needed a rule of its own, since 128 reads that are chosen by their content say little.

| option | why, or why not |
|---|---|
| Refuse two files that give a sample one read group. | A spike refused all four, and ten tests' sound files too: lanes with equal IDs, and pieces of one group. |
| Read both files again if they share a read group. | It is exact, but a night could not do it with an archived file, so the verdict would depend on the plan. Not built. |
| Sample more reads by their content. | Trimming changes it, and each read costs CRAM a slice's names and qualities. Not built. |
| Keep four bytes for each of 2,048 reads that cover certain positions. | Chosen (`read_sample/sketch.rs`). A trimmed read covers no position that its original does not, and a stack of reads lies in one slice. |

Two files are *suspects* if they give reads to one sample. That includes all that share a read group, needs nothing new from the header, and holds after `samtools addreplacerg`. Only suspects' sketches are compared whole, by one rule
(`read_sample/suspects.rs`): they share more marks than chance explains. Chance is measured on the two files, by the marks that each repeats and by those that both have in different places. So binned qualities, amplicons and simulators need no
exceptions. Pieces by region are told from an overlap at each probe, since the piece that has the position has all of its reads. The sums now also compare each read group with the sum of the sample's other files.

In the tests, an overlap of 1% between files of 100,000 reads is found in at least 97 of 100 tries, and a trimmed and renamed twentieth in all 100. None of 4,140 pairs of lanes and of 150 pairs of pieces is refused.

**Two sound inputs were refused, for one cause.** The checker numbers each lane's reads in the order of their places, and has a deep spot. Two lanes then agree in the name, place and bases of three reads by chance, which showed
whenever a sheet made them one sample: in 39 of 240 jobs over 36 such lanes, and now in none. Thin amplicons were refused in the same way if a simulator gave each file the same series of qualities. That is the only one of six ways to make up
qualities that was refused, and the files of the first report are lost. A mark now counts only if the files have it on equal reads at least as often as on different ones.

**Wrong guess.** The first form measured chance only within each file. It refused one sample's lanes in all 48 tries if both had the same series of qualities, which neither repeats.

**Two more were found by an independent test,** in 10 of 500 simulated sound inputs. Recalibrated qualities follow from the bases, so a deep lane repeats them, but a thin top-up does not. Each of the top-up's reads then matched many,
if the lane's name came first. The thinner file's reads are now the ones that are counted, and chance is also taken from the other's repeats. And in a single amplicon no reads lie apart, so nothing showed that two files had one series of qualities. The marks that they have on opposite strands now do.

**Cost.** A sketch has up to 9 kB, or about 7 kB if its reads lie in deep stacks. It lies beside the sample's 6 kB in a map output's report and in the ledger. That is the price of this change.
The seven searches are now one, over the keys of `read_sample/keys.rs`, and a read with a sequencer's name gives two keys where it gave four. Finding a read's core got cheaper, which pays for most of the additional ones.

| input, on one thread | instructions, by cachegrind on a lightly optimized build |
|---|---|
| One BAM of 33 MB | +2.6% |
| The same as CRAM | +1.1% |
| 200 BAM files of 2,000 reads | −4.8% |
| 100 of those as CRAM | +2.6% |

The search among 100,000 files took 7.0 s where it took 10.2 s, in one run on a busy machine. Those files had no sketches. A whole night and CRAM of over 16 MiB were not timed.

The rules of the sample stay, since they are all that can compare a file that version 7 has stored. `a_merged_file_is_refused_beside_its_lanes` now expects each of two tiny lanes to be refused, where only the larger was.

## Anchors

**Problem.** Three kinds of copy still counted twice, each with an expected failure: one whose reads were all aligned to other places, one that was trimmed and had lost its names and qualities, and FASTQ that was trimmed and renamed.
Every read was chosen by its place or by all of its bases, and these copies keep neither.

| option | why, or why not |
|---|---|
| Choose by a hash of the name. | A renamed copy chooses other reads, and CRAM would decode all names. Not built. |
| Put the probes where the reference has certain k-mers, and mark reads by their mismatches. | FASTQ has no reference, and a thin lane's mismatches are mostly its variants, which every lane has. Not built. |
| Keep each read's least k-mer. | Trimming changes it in a tenth of the reads, so a copy is no subset. An error is seldom in it. Not built. |
| Count how often the file has each of its 1,024 lowest 20-mers. | Chosen (`read_sample/anchors.rs`). A copy's counts are never above the original's, and no name or quality is needed. |

To hash every k-mer would cost more than to count the read. So only those with `GC` in their middle take part, and those with `CAGCTG` rank first. A file of 16 MiB or more is searched only for that, with a few vector instructions, and one read in 30 has it.

**One rule** (`read_sample/tally.rs`). Of the k-mers that one file has once, let the other have n₀ never, n₁ once and n₂ twice. Independent reads give each count a Poisson distribution, and by Cauchy and Schwarz every mixture of those has n₁² ≤ 2 n₀ n₂.
A copy has n₀ = 0. So chance needs no model of depth, variants, errors or amplicons. In a deep file the k-mers that occur once are its errors, and in a thin one they are its places. The same tally and rule are used for 128 k-mers with the qualities under them, and for 64 with a sequencer's name. Those
find a copy whose reads have no errors. They replace the sketch's 128 cores, three of its four comparisons, and its keys. A read with a sequencer's name then needs no core at all.

Four things had to be added, since they are not Poisson.

- A read has several anchors. Each k-mer that occurs once keeps a byte of its read's hash, and the rule counts distinct reads.
- Mates overlap. So a k-mer is taken in the direction in which it was sequenced, which no alignment changes.
- Simulated twins have the same places, and tiled reads cover each place equally often. Files whose contents mostly agree are left to the older rules, and a tiled file is no original by its bases alone.
- Nor is an assembly, which has each k-mer once. A review found two of one strain refused, if their contigs lay on one strand. It is known by long records without qualities that cover the genome and hardly repeat a k-mer.

A test finds all 24 mixtures of trimming, realigning, renaming, flattening and another sample's name that change the contents, at six depths and with three kinds of qualities. The anchors refuse none of 9,660 pairs of lanes.

## Reads that cross a border

`samtools view all.bam chr1:1-1000` and `chr1:1001-2000` both have the reads that cross position 1000. Both records used to count, as they do for `samtools mpileup`, and real pieces share too few reads for any sample to show.
They are now [compared read by read](#read-by-read), and refused. To drop the second record instead would make a member's pileups depend on the other files, and be wrong once its neighbour is dropped.

## An index for nights

**Problem.** Every night decoded and compared the record of every member, on one thread. At 100,000 files that took 12.5 s and 1.5 GB.

The verdict on two files depends on nothing else, and a pair is compared only if it has a sample in common or shares keys. So the store remembers which members the last review has judged (`Judged`, in the catalog and in a folder's manifest), and only the others are new.
A file that was relabelled is a new member, and one that `--allow-duplicates` let in was never judged. The set is replaced each night and never joined, so a file that returns is new too. A restore brings back an older set, which is still true. It is kept with the store, since a withdrawal drops the head.

| A ledger's blob has | Bytes for a member | Who reads it |
|---|---|---|
| Its totals: counters, and which members are unnamed or renamed | none | every night |
| Each member's samples | 13 | a night with a new or a dropped file |
| Each member's keys | about 1,500, and 600 that matter only beside an unnamed file | a night with a new file |
| Each member's facts: its name, its notes and its counters | a few hundred | a night with other rules for the labels, or with a sample sheet |
| Each member's record | about 15,000 | a night in which it is a suspect |

All are sections of the batch's own blob (`cohort/ledger_index.rs`), so they are copied, merged and erased with no rule of their own. The bytes are calculated for files with a sequencer's names and one contig.

**The roofline, and a wrong guess.** The design called for a sorted index, so that a night would cost only its new files. But 100 new files have 30,000 keys, and 100,000 old ones have 30 million. A blob is verified in chunks of 64 kB, which hold 14,000 keys, so every chunk has
about fourteen that are sought. Even pages of 4 kB would mostly be read. So the keys are not sorted. They are scanned against a bitmap of the new ones, and a night still reads 1.5 kB for each old member, where it read and decoded 15. To read less, there would have to be fewer keys, and a small copy under another sample's name would be missed.

As on one machine, a key pairs a file only with the last before it that has the same. "Before" goes by the members' numbers here, and by the names there. That matters only for a copy all of whose keys are common, which has no names, qualities or errors.
A test of 320 random nights, with copies in several disguises, old batches and unnamed files, gets the verdict of one machine in each. When all members are new, their keys are sought a million at a time, and records are read 512 at a time, so memory does not grow with the cohort.

| option | why, or why not |
|---|---|
| Keep what was judged in the ledger's summary. | A job with other thresholds has no earlier summary, and a withdrawal deletes it. Not built. |
| Drop the keys that many files have. | Six copies of one file would have no keys left. Not built. |
| Give a batch of version 7 its index by rewriting only its ledger's blob. | A restore takes in a rewritten batch only if all of its ranges carry one label, so it would lose these members. Not built. |
| Make that index from the records in each night, in a temporary file. | Chosen. It needs no read file and little memory, but reads 6 kB for each such member, until a merge or an erasure has rewritten its batch. |

## Samples of reads and the leader

**Problem.** In `congested-400` at version 7, samples of reads were 70 of the 160 MB of control traffic, and checkpoints repeated them. Its 1,200 files have 8 MB each, and each split of so small a file draws a whole sample. The sketch and the anchors made that worse.

| change | what it does |
|---|---|
| A night's maps send the leader none. | They were in the ledger anyway, and the review compares them. |
| A worker drops from a map output what its earlier ones of that file have ruled out (`worker/src/state/sampled_reads.rs`). | The file's sample is the same to the byte, even if those outputs are given up. Twenty splits report under a third of the bytes, which a test asserts. |
| A checkpoint has only the sums, unless the map output's worker is already lost. | If a worker is lost together with the leader, its map outputs are recomputed even for finished waves. The simulator's variation `equal-reads` plants a copy under those faults. |
| A sampled read's core is found only if the read is kept. | The hashes are the same. |

**Cost.** The first count has more bytes than before the anchors and the index. With 6,000 samples of 4,000 bases, `growing-cohort` moved 270 MB where 02c1ce05 moved 210 MB, in 36 CPU seconds with either. The next night took 3.4 CPU seconds where it took 3.7.
That is one run each on a busy machine, and with the halved sizes below, so today's bytes may be more. With 24,000 samples it had taken in 15,000 after 69 s and was stopped, where 02c1ce05 had ended after 57 s, under another load. The whole ledger passes one port, which is the likely cause. `congested-400` was not run.

**What failed.** A record crosses the switch three times in a first count, so the commit "Halve a file's sketch and anchors, and find cores only for kept reads" took 4 kB out of it. All tests of rates still passed. But a trimmed copy of a file's last ten reads was missed,
and so were two copies that only their few errors show. One sound pair was refused. The sizes were put back. Shorter marks would save a quarter of the sketch, but a deep amplicon needs all of their bits.

**Not built.** An ordinary job's leader still gets the samples, and compares them. To shuffle them to one worker would move the same bytes through the switch, and give every map output a segment in the last wave, so that a lost worker's share would always be mapped again.
To ask for them only when the mapping ends would send each file's once, but has the same price after a loss. They are now [asked for just before that price would be due](hashed-reads-and-samples.md#samples-of-reads).

## Read by read

**Problem.** A sample of a large file has no read of [an extract of one gene](bugs/extract-counts-twice-beside-its-source.md), nor any that crosses into the next piece. No stored record of a fixed size can have them. We had held that a job must give the verdict of a night with archived files, and so had never read a file again. That bought equal verdicts with wrong counts.

| option | why, or why not |
|---|---|
| Shuffle a hash of every read of the two files, in a job of its own. | It is exact at any size, but needs a new kind of step, and 8 bytes through the switch for each read of every sample that comes in chunks. Not built. |
| Seek the small file's sampled reads in the large one. | It saves a round, but 128 reads miss an overlap of 1%. Not built. |
| Let the sample's refusals be overruled by the files. | A renamed copy has no name in common either, and a folder's `update` has no files. So the comparison only adds refusals, and the [false ones](bugs/recalibrated-lanes-and-deep-panels-are-refused.md) must be mended in the sample's rules. The deep panel's is, and that of recalibrated lanes is not. |
| Have each file list its reads where it lies, and compare the lists. | Chosen (`read_sample/exact.rs`). The lists are the answers to a question that workers can be asked, and the same rounds run on one machine. |

**Who is compared** (`read_sample/footprint.rs`). A map notes each contig's first and last start, and the hashes of the read groups' IDs. Files are suspects if they share a sample and a read group, and their starts overlap. So lanes with IDs of their own, files by chromosome, pieces that were cut by
their starts, and different people whose groups are all called `1` are not read again. A night looks only at the files of its new files' samples, whose records it reads anyway. A member of version 8 has no footprint, and is taken to have any group anywhere.

Chunks of one run are suspects, and cost one more pass without pileups. For whole genomes that pass would take minutes on one thread, and gain little. So files of over a million reads are let off if the sketches show each to have 32 reads of its own where another has reads too. An extract has none, and nor has a piece by region.

**How.** Each file lists up to 32,768 reads from the places in common, those with the lowest hashes of their names. A file that had to leave out far more than another is then searched for that one's names. An extract is thus sought in all of its source, and the reads on a border are all listed.
An upload is asked block by block, since each block is stored with the header. The lists go to the leader without a slot, and have up to about 300 kB for a file.

Lanes whose reads are numbered from 0 agree in a few whole records by chance. But they also use names for different reads, which pieces of one run never do. So two files pass if any number is on different reads, or most of a sequencer's names are. That needs no model of chance.
The first form went by the majority for numbers too, and refused two hand-made lanes of one site.

**At hand.** A night goes on without a file that is gone or has changed. It waits for a holder that has just left. If that stays away, it warns, and leaves those members to the next review. A folder keeps no paths, so its `add` compares with the files that it is given again or that lie beside the new ones.
For that it reads the whole list of files, but only if the cohort knows one of the new samples. A copy that the samples show is still refused only by `update`, so that a file can be added in another format before the old one is dropped.

Nothing of this was timed.

## What no program can tell

**A copy without names and qualities.** Take a lane, drop or trim some reads, number the rest anew and flatten their qualities. A sequencer could have read just those bases at those places from other molecules, and the same tools would then give the same bytes.
One history has duplicates and the other has none. That history is likely only if the reads are few or have no errors, since two readings seldom make the same ones. The same holds for a few numbered reads with flat qualities that two lanes share, and for such a copy under another sample's name, which `lanes_and_twins_pass_at_any_depth` makes as a simulated twin.

**A small overlap.** A night must judge a new file against one that is archived, by what it stored. Let the old file have any subset of n possible reads that differ only in their names, so that the pileups do not tell which. If fewer than n bits were stored, two subsets gave
the same record. A new file with a read that only one of them has must be refused in one history and counted in the other. So a record that finds every overlap grows with the reads, and a fixed one has a smallest overlap. A job that has both files
[reads them again](#read-by-read). The limit depends on the record's size, which is a choice.

## Left

CRAM of over 256 MiB has at most 64 probes, so that a panel's reads may miss them all, and it is then compared by its sample and its anchors alone.

Only the samples compare files that share no sample or no read group, of which one is archived, or that two tasks add to a folder at the same time. So they do an upload of gzipped SAM in several blocks. Two large files that cover the same places
pass if they share under 1% of their reads, and so do large pieces whose many regions alternate, if none of the listed reads lies on a border.

The refusal comes when the mapping ends, not when the job begins. A night's comes after its last batch.

A review still lists every member's labels, at about 30 bytes each. One of a pooled store reads every record, since all are of one label.

With `--regions`, pileups that were kept of whole files are compared as wholes. The job may then be refused for reads outside its regions, or miss a copy that has another sample's name.
