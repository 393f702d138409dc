# A clean sample beside a thinner one was called contaminated

**Found by** an independent test of wrong answers.

**How it showed.** Of two clean strangers at 11× and 6×, the first had 50% of foreign reads. So had one person who was counted twice beside a thin stranger.

**Cause.** The stranger differed at enough markers for [the earlier rule](lone-sample-is-called-contaminated.md), but the frequencies were still mostly her own reads.

**Fix.** A share of over 15% is given only if two people also fit the balance of her own alleles better than one does, without any frequencies. Otherwise the figure is missing, with a warning. A higher least contrast would not do: in simulated counts, false findings had a contrast of up to 0.37, and true ones as little as 0.24.

**Test.** `a_clean_sample_beside_a_thinner_stranger_is_not_called_contaminated`.

**Cost.** Each sample has 16 more sums.
