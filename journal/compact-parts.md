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
| 1,200 genomes | 2,028 | 0.98 | 3.06 |
| 400 genomes | 1,944 | 1.06 | 3.34 |
| 40 exomes | 9,667 | 1.16 | 3.08 |
| 20 nanopore genomes | 3,377 | 1.67 | 5.04 |
| 8 genomes | 9,500 | 2.21 | 6.93 |

With `--genotypes` the VCF of the first has 4.62 bytes a cell, and the part is the same.

**A part stands alone.** It has the letters of each `REF`, the samples' names and the options that
concern the text. A holder can render it long after the job, without the reference, and before the
first part exists.

**A part may begin with VCF text,** which is how the first one carries the header. A part of the old
form is then simply one that has nothing but text, and so is a selection. One reader serves all three.

**A region** is found from the manifest, which lists the positions of each block.

**Samples can be added.** A block's counts are in *sheets*, each for some of its rows and some of its
samples. Which ones is stored outside the coded streams. So new samples are one more sheet, the old
samples at new rows are another, and the old sheet is copied as it is. Removing a sample means coding
its sheets again, which it should, since her counts must then be gone.

## Rendering

The VCF is one file, and a part's offset in it is not known until all parts before it are rendered.

| option | verdict |
|---|---|
| The reducer renders once just to learn the length | It doubles the work, and half of it is before the commit. |
| Pad each part to a length that is known beforehand | No useful bound is known, and the file would grow by the slack. |
| **Render onto the holder's disk, then copy** | Chosen. The first half can begin before the commit, since nothing leaves the worker. |

A rendering is a cache and nothing else. The order to write carries the length and the hash that the
first round reported. A holder that lacks the rendering, or finds it damaged, renders straight into the
file, and may not write past that length. A disk without room only measures in the first round.

**Who renders ahead** is decided outside the job's scheduler, and is not logged. A waiting client
asks for it every few seconds, so a new leader needs to know nothing, and a job that nobody waits for
costs nothing.

**Who writes.** The holder that has the rendering only has to copy it, but it is usually the reducer,
which has many. The other holder takes a part over once that has waited as long as it took to render.
That is the rule for renting or buying skis, and costs at most twice the better choice.

At first the rendering then stayed on the first holder until it expired. A fault test that waits for
the workers' scratch folders to be empty found that. The leader now tells the other holders when a
part has been written.
