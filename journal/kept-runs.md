# Keeping pileups from one night to the next

**The problem.** With the shuffle hidden behind the maps, a night takes as long as reading all of its input, of which 98%
was read the night before. The only large gain left was to map less.

## What is kept

| option | verdict |
|---|---|
| One indexed blob for each file, in the catalog | A file is mapped by several workers, so its pileups would cross the switch to be joined, and the first night would pay for the second. Blobs are also synced and copied, which nothing that can be made again needs. |
| A job's map outputs | They mix files, so removing one sample would spoil all of a worker's. |
| **Each split's run** | Chosen. It is of one file, and is on the disk already: keeping it is a trailer and a second link. |

The leader already proves that splits tile each file and that their records join up, whoever mapped them and whenever. So a
kept run is simply an attempt that is already mapped, and nothing about counting each record once had to change. Runs of
different nights may overlap or leave gaps; the leader takes those that are free, and maps the rest. It joins neighbours into one
split, so that its tables and the map outputs' reports grow with the files, and not with last night's splits.

A run has the partition bounds of the job that made it. In a plan of several stages with the same bounds, the stage maps read
it where it lies. Otherwise it is rewritten, partition by partition and on all threads. At first we meant to merge the
shares of a divided record again, but a position's pileup may go to both sides of a bound, and then shares do not add up.
So a run also holds such records whole.

## Who knows what is where

Asking every worker at the start of every job would cost each small job a round trip to a thousand workers. Instead workers
tell the leader of which files they have runs, and only those are asked. A first night therefore waits for nothing. The same
list removes runs: a worker that names a file which has left the catalog is told to drop it, so one that was down needs no
tombstone.

The planner needs samples of the keys and a trial of the stages. Both depend on the job's thresholds and regions, so they
cannot be kept. Each worker reads a twelfth of its runs for them, and eight at most.

## Workers that start one after another

At first no worker that was down was waited for. In a staggered start the first workers then mapped again what the others
were about to offer: 6.4% of the input in a simulation of 20 workers, which ended 3.5 s after the last had come. Now the leader
remembers what an absent worker had, and holds that input back if the worker is expected sooner than it could map it. Nothing is
then mapped. A short job still does not wait, and nor does one for which the first workers had nothing, since the leader knows
only the files and not the options.

## The key

A forgotten option would be a silent wrong answer, so the job destructures its options, and a new one does not compile
until it is listed. Three things did not fit in a key.

- **Names of samples.** A sample sheet gains lines every night, and hashing it would reuse nothing. Hashing a file's own lines
  fails for lines that name only a read group, since those depend on the header. So a map leaves a note of its file's read groups,
  and a later job works the names out again from that, without opening the file.
- **Regions.** A whole file's pileups do for any regions, with one exception. Reads of no known group get a column only if
  one of them lies in the regions. The note says whether there were any.
- **The content of a file without a hash.** The client's times are in the key, but sites put equal copies at one path on every
  machine. So the worker also records the `ctime` that it saw itself. It does not keep a run of a file that is less than 20 ms old,
  since a second write within one tick of the kernel's clock would not show.

We missed a fourth, which an independent check found. A map that follows a BAM file's index reports where the next *wanted*
record begins, and not the next record. A job with regions took some runs of the whole file and mapped the rest by the index, so their
boundaries never met and the job failed. Translating the kept boundaries would let a wrong guess in a skipped stretch pass for
right. So a run now serves only a job that skips exactly what it skipped.

Only a holder can tell that an adopted file has changed, so a split that was read through the switch is not kept.

## Privacy

The hash of an upload is its client's word, so a key by content alone would let anyone read or poison another's pileups by
claiming a hash. Each owner therefore has keys of their own. The options' part of the key is worked out on the worker, from the
options that the map really used. Even so, one analyst's runs do not serve another: that would tell what she had run, and would
put every bug in the handling of hostile options between them. Runs of the file's owner or of an operator do serve all readers,
since either could change the file itself.

## What it gains and costs

All of this is from a quiet 32-core machine. One run of `second-night` with its defaults, which also [builds on the first night's
output](building-on-last-night.md), delivered in 2.71 s after a first night of 25.84 s. The new files were mapped after 0.72 s.
The workers' disks gave 700 MB, of which 220 MB were new files.

The table is of four workers of four threads, whose input is in the page cache, so that nothing hides a cost. It gives the median
and the range in milliseconds, over three alternating rounds of up to four jobs each.

| job | nothing is kept | runs are kept |
|---|---|---|
| 3 GB with `--reuse none` | 1,488 (1,340 to 1,577) | 1,505 (1,377 to 1,620) |
| the same with `--reuse pileups` | 1,474 (1,333 to 1,560) | 211 (211 to 227) |
| the same in a region of 10,000 bases | 990 (928 to 1,050) | 55 (53 to 63) |
| 10 MB with `--reuse pileups` | 58 (50 to 70) | 44 (37 to 47) |
| 10 MB with new options, whose question finds nothing | 59 (49 to 69) | 60 (50 to 67) |
| 10 MB with `--reuse none`, which deletes the old runs | 53 (48 to 61) | 64 (49 to 68) |

The 3 GB left 97 MB of runs. The disks' later writing of those is not in these times. A worker with 100,000 kept runs took 0.44 s
longer to start and 12 MB more memory, in one run on a busy machine.

**Not done.** The runs of an unsorted file are not merged with each other, and those that were mapped before their job had its
plan are rewritten by every later job. A run has one copy, so a worker's loss costs its share of a first night.
