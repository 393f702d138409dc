# Windows with very many rows or samples

**The problem.** A reducer gets a window sample by sample, and must write it row by row. At first it held all of the
window's alleles, and filled as many rows as fitted by decoding every sample, again and again. Made-up input showed
both limits: the time grew with rows × samples², and the alleles were outside the budget.

**The choice.** Each sample is decoded once. Counts for rows that do not fit go to a temporary file, by band of rows
(`output/grid.rs`). The alleles are capped too: only the first that fit are kept, and the window is gone through
again for the rest (`output/roll.rs`). An ordinary window is one roll and one band, and touches no file.

Two workers of 64 MiB, `--min-alt-reads 1`, everything in one window; one run each, on a busy machine:

| | before | after |
|---|---|---|
| 2,000 samples, 50,000 reads | 15 to 18 s, 17 MiB | 9.5 s, 18 MiB |
| 20,000 samples, 60,000 reads | unfinished after 30 s | 11 s, 25 MiB |
| 750,000 insertions at 300 positions | 8 to 10 s, 116 MiB | 5 s, 23 MiB |

**A wrong guess.** Going through the window again was expected to be cheap. But each of some fifty passes decoded
every insertion twice, and the last case was unfinished after 30 s. Now a record's position is kept beside it, and a
pass skips those outside its rows. Insertions at one single position gain nothing from that: their time still grows
with the square of their number.

**Still over the budget.** Indels of up to three bases stay in their sample's pileup, which is held whole. All 476,160
possible ones in one window took 118 to 133 MiB.

## Millions of insertions at one site

**The problem.** That square came due. With 3.5 million distinct insertions at one site, a healthy stage map timed
out, and all input was mapped again. Three loops went through all of a window's records once for each batch of rows:
the search for rows in either plan, the counting in one stage, and the answers.

| option | verdict |
|---|---|
| Keep the keys, and remember how far each sample's long indels have been read | Not built. Adding up an allele over the samples would need a merge of all samples, with a cursor each into a file. |
| Send each long indel's answer as a record of its own | Not built. By arithmetic it adds about 2% to the answers of an ordinary cohort. |
| **Sort long indels by allele, after the window's pileups** | Chosen. The engine's own sort puts them in the order of the output, so they are read once. |

A batch now holds the samples that carry its long indels, so it may have only 32 common ones. Short alleles are no longer
capped by the budget, which removed the repeated passes altogether. The price is that the distinct short alleles of one
window are held whole: at most 587,000, at about 100 bytes each. Both plans now share the code in `rows/`.

The test counts the bytes that the tasks read from files, since what does not fit in memory must be read again each
time it is looked at. Before, 100,000 insertions took 263 MB and 400,000 took 4,437 MB. On two workers of a busy
machine, the 3.5 million now take 5 s in one stage and 10 s in two. Neither had ended after 60 s before.

At first the limit of 32 held for rare indels too. Each batch has its own key, and its code starts from a guess that the
alleles are far apart. So the broadcast of `skew --keys site` grew from 251 kB to 308 kB, and the job took up to 6%
longer. An indel with fewer than 128 carriers now counts as that fraction of a common one, which gives the old size back.
