# Mates that did not overlap lost bases

**How it showed.** With `--count-mates-once`, a pair of 50 and 150 bases in a fragment of 220 was cut at the middle, and an
SNV in every fragment had no row. A read whose mate was filtered out or missing lost its other half likewise.

**Cause.** A read gave its mate half of the fragment without asking whether the mate reached there, or counted at all. A first fix
asked the `MC` tag. Many aligners write none, and no tag says whether the mate is in the input.

**Fix.** The mates meet. A mapper adds a read's own half to the pileup as before. It also emits *claims*, keyed by the window, the
sample and the read's name: which positions the read keeps, and the read itself if it reaches into the mate's half. Wherever claims of
one key are merged, what one mate keeps is taken out of what the other offers. That step gives the same result in any order and any
number of times, so most offers end in the mapper's own combiner. The reducer counts what is left with the mappers' kernel
(`count/mates.rs`). `MC` is no longer read. CRAM's names are now decoded, and mates that a writer linked without names are paired by the link.

We did not refuse files without `MC`, since they are ordinary and that would not have helped a filtered mate. Pairing within a split
would have made the counts depend on the splits.

**Test.** `a_read_gives_up_nothing_that_its_mate_does_not_count` compares the depth with the positions that each fragment covers, in SAM, BAM,
CRAM with and without names, and with the mates in two files. The plain model and the comparison with samtools now look the mate up. Two lines of
`samtools_differs_where_the_documents_say` asserted the lost base, and now assert samtools' count.

**Attacked.** An independent check made 200 sites with three pairs each, whose mates had 30 to 150 bases and lay apart, overlapped, or lay one within
the other. Every `MC` tag was false. As shuffled SAM and as sorted CRAM, in splits of 16 kB, each site had its row with a depth of exactly 3.

**Cost.** Only jobs with this option pay. A record for each pair is shuffled and kept, two stages save nothing, and there is no base.
A spliced read has a record in each window of its intron. On one machine, 295 MB of sorted BAM took 4.3 s of CPU in place of 2.6 s (one run each, on a busy machine).
`variants` is at revision 4, so the first night reads everything.

**Left.** Mates whose names differ are not a pair, as in samtools, and both count. Where both span a position, the one whose half it is
decides, even if its base there is below `--min-baseq`. That is the documented rule.
[Reads without names](nameless-reads-lose-bases.md) are refused.

An independent check counted 36,000 pairs with long indels, introns, low qualities, and filtered, missing or scattered mates by a program of its own. A cluster gave the same
table in one stage and two, in waves, with divided partitions, kept pileups, regions and a killed worker. A million pairs at one place, under one name or many, were counted rightly.
It added `divided_windows_count_mates_once`, and found that [CRAM 3.1 was refused](mates-need-the-codec-for-names.md).

It also judged the changed tests to be as strict as before. The two lines of `samtools_differs_where_the_documents_say` still assert exact counts, which are now samtools' own.
The two oracles still decide every entry, share no code with the job, and leave an entry out under the old conditions and one more. `awkward_pairs_follow_the_written_rule` has
the same seed, size and comparisons. Only its reads have three names now, so that they meet; the new test has 1, 5 and 500. It showed one fault in the oracle of `mpileup.rs`, which took a read that begins past
its contig's end for a mate, though samtools and the job both drop it.
