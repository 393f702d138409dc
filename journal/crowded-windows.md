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
