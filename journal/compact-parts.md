# Compact parts, rendered at delivery

## The problem

A part was BGZF blocks of VCF text, at 3.1 to 3.3 bytes for each cell. Its second copy was half of
all bytes that crossed the switch in `congested`, and came last. Deflating it also took two thirds
of the last reduce, which stands between the last map and the commit. Yet the answers from which the
parts are made take about one byte a cell.

## The form

| option | verdict |
|---|---|
| The range coder of the answers, a column for each sample | It reaches 1.09 bytes. But a reducer has rows, so it would have to transpose them, and the stored form would be tied to a code that we want to be free to change. Not built. |
| **Predict each row from the last, sort the errors into streams, and let zstd code those** | Chosen. |

Each row stores the weights of its own prediction, found by least squares over its samples. The code
therefore knows nothing of positions or read lengths, and suits exomes and long reads as it is. Sizes
are in bytes a cell, with the rows' alleles and the samples' names, on synthetic cohorts:

| cohort | rows | compact | VCF, by libdeflate at level 6 |
|---|---|---|---|
| 1,200 genomes | 2,028 | 0.96 | 3.06 |
| 400 genomes | 1,944 | 1.04 | 3.34 |
| 40 exomes | 9,667 | 1.14 | 3.08 |
| 20 nanopore genomes | 3,377 | 1.63 | 5.04 |
| 8 genomes | 9,500 | 2.18 | 6.93 |

With `--genotypes` the VCF of the first has 4.62 bytes a cell, and the part is the same.

**A part stands alone.** It has the letters of each `REF`, the samples' names and the options that
concern the text. A holder can render it long after the job, without the reference, and before the
first part exists.

**A part may begin with VCF text,** which is how the first one carries the header. A part of the old
form is then simply one that has nothing but text, and so is a selection. One reader serves all three.

**A region** is found from the manifest, which lists the positions of each block.

**Samples can be added,** we thought, without coding the old counts again. A block's counts were in *sheets*, each for
some of its rows and some of its samples. [They were never needed](building-on-last-night.md), and are gone.

## Compressing the VCF

Once rendering was a step of its own, a profile showed that it was mostly deflate. These times are
nanoseconds of one thread for each cell of the 1,200 genomes, the best of eight runs on a busy machine,
so only their proportions count. Writing a part takes 18, decoding it 10, and making the text 8.

| compressor | bytes a cell | time to compress |
|---|---|---|
| libdeflate, level 1 | 4.37 | 51 |
| level 3 | 3.30 | 89 |
| level 6, as before | 3.06 | 171 |
| **ours, by fields** | 3.09 | 40 |

(The libdeflate rows are single runs.) A wide row repeats whole cells, so our encoder cuts the text at
its tabs and looks each field up once. Only a new field is searched for shorter matches. Rendering as
a whole fell from 212 to 58.

We first allowed matches of four bytes, as a general encoder does. The file was then 2% larger and no
faster to make, since a digit costs only three or four bits as a literal. For the same reason zstd
codes the counts 2% smaller when it is told to ignore matches under seven bytes.

The gain has a price. The file of 400 genomes is 3% larger than at level 6, and with `--genotypes` the
two files are 6 and 7% larger, for a rendering that is 2.6 times as fast. With 40 samples, or with
`--terse`, it was a fifth larger. So those cases keep libdeflate: the first are small, and the second
is asked for to save space.

## Rendering

The VCF is one file, and a part's offset in it is not known until all parts before it are rendered.

| option | verdict |
|---|---|
| The reducer renders once just to learn the length | It doubles the work, and half of it is before the commit. |
| Pad each part to a length that is known beforehand | No useful bound is known, and the file would grow by the slack. |
| **Render onto the holder's disk, then copy** | Chosen. The first half can begin before the commit, since nothing leaves the worker. |

A rendering is a cache and nothing else. The order to write carries the length and the hash that the
first round reported. A holder that lacks the rendering makes it and compares it before it writes a
byte. We first let it render straight into the file and compare afterwards. But if two builds of a
compressor ever differed, a slow second try could then have spoiled what the first had written. A disk
without room only measures, and renders again to write.

**Who renders ahead** is decided outside the job's scheduler, and is not logged. A waiting client
asks for it every few seconds, so a new leader needs to know nothing, and a job that nobody waits for
costs nothing.

**Who writes.** The holder that has the rendering only has to copy it, but it is usually the reducer,
which has many. The other holder takes a part over once that has waited as long as it took to render.
That is the rule for renting or buying skis, and costs at most twice the better choice.

At first the rendering then stayed on the first holder until it expired. A fault test that waits for
the workers' scratch folders to be empty found that. The leader now tells the other holders when a
part has been written.

## S3

An upload used to be cut on a fixed grid, because the lengths of converted parts were not known. Each
part uploaded the chunks that lay within it, and stored its two ends as objects. A further round read
those and uploaded them again. So every part sent about one chunk through the store three times, and
a part shorter than a chunk all of its bytes.

Now every length is known first, and chunks end where parts do. A part that is long enough uploads its
own chunks and nothing else. A short one is stored as an object, and the next part that brings the
total to a chunk's length reads those and uploads them with its own bytes. By arithmetic, the bytes
that pass to or from the store, for each byte of output and with chunks of 5 MiB, are:

| each part | the grid | now |
|---|---|---|
| 50 MiB | 1.2 | 1 |
| 6 MiB | 2.7 | 1 |
| 3 MiB | 3 | 2 |
| 0.5 MiB | 3 | 2.8 |

There is no step that only gathers, and an output without short parts is written in one round. A
worker also reads the objects side by side, and looks for an upload's ticket only once.

## Checked

A single machine now writes the compact form and reads it back, which is work that it could skip. We
kept the one path, and counted the instructions of whole runs before and after:

| cohort | before | after |
|---|---|---|
| 400 samples, 482 MB | 33.71 billion | 33.41 billion |
| 8 samples, 186 MB | 12.58 billion | 12.63 billion |

The text was the same in both. On a cluster, the first cohort's committed output fell from 1,197,937
bytes to 381,884. Outputs that the earlier program had committed were then fetched with the new one on
the same disks: the VCF, its index, the Parquet files and a selection were the same to the byte.

## Not known

No time here was taken on a quiet machine, and the new way of uploading to S3 has not been timed at
all. Parquet and selections are still made from rendered text, which they parse again. Reading the
counts directly would be faster, but would repeat what the options for the text decide.
