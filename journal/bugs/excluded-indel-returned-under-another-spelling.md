# An excluded indel returned under another spelling

**Found by** an independent test of questions.

**How it showed.** With `--carriers`, filters and `--exclude-alleles-file`, a carrier was listed further right in the repeat, with a call that was made of the excluded row's reads. `--alleles-file` missed a carrier who had most reads there.

**Cause.** The holders applied the list by the row, and [the client](../spellings-of-an-indel.md#carriers-of-an-indel-that-is-not-listed) then judged by all rows of the indel.

**Fix.** For such a question the client adds each listed indel's other spellings to the list. The answer is then the unlisted one, cut to whole indels.

**Cost.** The list grows by an entry for each position in a listed indel's repeat. That was not measured with a list of millions. `--alleles-file` with an indel needs the reference for filtered carriers.

**Test.** `a_listed_indel_stands_for_all_spellings_by_which_its_carriers_are_judged`.
