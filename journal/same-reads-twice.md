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
files. That is a subset sum. A depth-first search by the number of reads finds it, within 2²³ steps for the whole job, so that thousands of pooled files cannot hold the leader up.

## Regions and kept pileups

This was the case that a sum does not settle. A job with `--regions` may take the pileups of a whole file from an earlier night, and map the copy only in the regions. The sums then differ. Sums for
each window would not help, since regions end anywhere. Never reusing whole pileups would cost every query of a region its speed. So the leader maps a file again only if its
sample has several files, and has both kinds of run (`coordinator/src/job/input/same_reads.rs`).

## Cost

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

## Left

Files that overlap only in part, and copies whose reads were renamed, are counted as they are. The refusal comes when the mapping ends, not when the job begins.
