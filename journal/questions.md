# Filters, files for PLINK, and kinship

## The problem

We tried the store as a geneticist would. The commonest question, the rare and good carriers in some genes, took every cell and then SQL:
118,000 cells were moved for 212 lines. An association test needed the VCF, which was 137 times the size of plink2's `.pgen` of it.
Nothing could check a pedigree.

The benchmark's 30,000 samples also lay just before a cliff. At 100,000 a window's 629 rows overflowed a band of 16 million cells.
It was then read four times, by one thread. The carriers in 3 kb took 8 s.

## The least that a question can cost

| Question at 100,000 samples | Must read | Must send |
|---|---|---|
| the carriers under 1% in a gene of 40 kb | their calls, or without an index 13 windows of 185 MB | about 320,000 lines |
| a row of a `.pgen` | every pileup of its window, since a missing call is no carrier | a few bytes for a rare allele, and 25 kB at most |
| 100 samples' relatives | the windows of the markers | 2 bits for each sample and marker, which is 400 MB |

## Decisions

**The filters are applied in one place,** where a piece hands out its rows. A store also sifts its rows before it counts their cells.
That is only a short cut, so an ordinary output and a store cannot come to differ.

**One function gives the cohort's calls.** It takes some rows, and returns each one's `AC` and `AN`, and the carriers of those that pass.
Carriers, frequencies and the bounds on them need no more. So the index of calls serves them all by serving that.

**A failed call is marked in the answer's manifest, and not in its cells.** The cells already had a mark for a genotype that is withheld.
That one also empties `GQ` and `PL`, which an analyst needs in order to see why the call failed.

**A file of alleles goes to the holders, a page at a time.** A request holds 1 MB. We weighed three ways, and built the last.

| Way | What it costs |
|---|---|
| Filter at the client. | All carriers cross the switch. Those of alleles under 1% are 3.6% of a gene's. |
| Fetch the sites, and send back the chosen ones. | A list of ten alleles would fetch 800 million sites. |
| Send the file's alleles that lie in the regions, cut by position. | One more round for the header, and two or three bytes for each allele. |

The same pages divide a BED file of over 30,000 lines, for which the client had downloaded all rows of a store.

**A look-up's band takes whole windows, and threads read ranges of names.** A batch has a window's pileups in the order of their names, so
the threads read no pileup twice. Each goes through all directories, so a range has at least 1,024 samples. A window of 100,000 samples then holds 250 MB.
Beyond 128 million cells it is still read in several bands. A delivery keeps the small bands, since it has one on every thread.
A test shows that such a window is one band. The threads have since been given ranges of members, and [all this was timed](questions-at-100000.md).

**The client puts a `.pgen` together.** Its header has the length of every record, so no part's place is known until all are made.
The form with a separate index would avoid that. We did not try it, since it is a fourth file that every reader would have to know. The form of fixed width would take 15 TB for 100,000 samples and 600 million rows.
We make no record that refers to the row before it, so our file has the genotypes of plink2's import and not its bytes.

**Carriers among a few samples lack the cohort's frequencies,** unless a bound needs those. Otherwise one sample's carriers would cost the whole cohort's.

## Kinship

The markers of `--sample-stats` lie in about fifty stretches, and relatives of the third degree may share none of those. So kinship takes whole
windows that a hash spreads over the genome. A window costs the same however many of its rows are used.

A fixed bound of 0.044 would give a thin sample relatives: with 100 markers, strangers vary by 0.065. So a pair must also lie beyond what the
closest pair of strangers would reach. That follows from the number of pairs, and from the markers at which the two are heterozygous.

Linked markers vary more than their number says, so we measure that on 4,000 random pairs.

| How the spread was measured | Result on 16 samples, most of them in two families |
|---|---|
| From 0 to the 16th and the 84th percentile of the reported estimate, whichever is less | No pair under 0.12 was listed, which lost all three of the second degree. Relatives widened the upper side. Thinner samples have too few heterozygotes, and widened the lower. |
| From the median, with KING's estimate within families | All pairs were found, and no other. |

We also thought of counting a marker for each few kilobases at most. That would refuse a short genome whose markers are in fact not linked.

The client's half was timed by itself, once and on a very busy machine, with 100,000 random samples at 16,000 markers. Turning the table took 3.7 CPU seconds, and
comparing 100 samples with all took 7.6. The holders' half is not measured. At 0.9 s for each of about 2,300 windows we estimate 2,000 core-seconds.
All pairs of 100,000 samples would take the client about an hour of one core.

## What the checks found

The random questions are put to an ordinary output and to a store, and compared with bcftools and plink2 on the whole VCF. They found no wrong answer in the new code.
The first version of the test of kinship found the lost second degree.

## Not built

- The workers could write a `.pgen` in place, if a delivery could put a header before the parts that depends on all of them.
- `--de-novo` and `--background` read the pileups of every row that passes the filters. With the index they could skip the rows without a carrier.
- Kinship could read the fingerprints of earlier nights, in place of all pileups at the markers.
