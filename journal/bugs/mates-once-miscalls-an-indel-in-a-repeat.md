# Counting mates once miscalled an indel in a repeat

**Found by** an independent test of the questions.

**How it showed.** In an amplicon whose middle lay in the repeat, a heterozygote was `1/1` and a homozygote `0/0`.

**Cause.** Mates are divided by position, and spellings are added up across positions. Mates that spell the indel differently showed it twice or not at all.

**Fix.** A sample gets no call if over a fifth of its reads change strand inside the repeat. Moving the cut out of the repeat would give the right call, but would change stored counts whose files may be archived. Withholding every such indel would lose the calls that were right.

**Test.** `mates_that_are_cut_inside_a_repeat_get_no_wrong_genotype_and_others_keep_theirs`, in `end_to_end/analysts/`.
