# A large cohort of deep amplicons was refused by chance

**Found by** an independent test of [the samples of reads](../same-reads-twice.md), before their release.

**How it showed.** `kmers` said that two of 5,000 unrelated files had the same reads. Each had 1,500 reads of one amplicon, numbered from 0.

**Cause.** Reads of one content are stood for by the least hash of their names, and the least of their qualities. The first is the same in all numbered files. The second is small, and so has far fewer than its 32 bits
of chance. One content that agreed in both was taken for proof.

**Fix.** One is proof only if each file has that content once. Otherwise it takes two.

**Test.** `deep_amplicons_pass_although_their_least_hashes_agree_by_chance`.

**Cost.** Files that share nothing but repeats of one content are found only by their sums.
