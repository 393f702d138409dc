# Layers: sums that cost what changed, and an index of calls

[The next format](next-store-format.md) gives the problems: a night rewrote and kept the sums of the whole genome, an exome's sums were mostly letters, and carriers read every pileup.
