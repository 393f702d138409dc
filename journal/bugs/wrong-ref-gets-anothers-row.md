# An allele with a wrong `REF` got another's row

**Found by** an independent test of the answers to questions.

**How it showed.** An output without a store answered with the carriers of the row that had the same `ALT`, or deleted as many bases.

**Cause.** Rows were matched by position and change. Only a store's sums were compared with `REF`.

**Fix.** Each row is compared with every allele that asks for it, in both kinds of output. The client checks letters beyond the row's.

**Test.** `a_wrong_ref_is_refused_though_a_row_has_the_same_change`.

**Cost.** Without a store, an allele with a longer `REF` than its row needs the reference on the client.
