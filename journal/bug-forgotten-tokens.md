# Tokens were forgotten too soon

**How it showed.** An edit that was repeated with its token was made again if 1,000 others had followed it, or if the data
set had been removed and made anew. One analyst's 10,000 jobs pushed out everybody's jobs, and with them their tokens.

**Cause.** Tokens were kept in the records of their data sets and jobs, and the oldest job went first, whoever owned it.

**Fix.** Tokens are kept in ledgers of their own, of 100,000 records each. In these and among the jobs, room is made at the
cost of the user who has most. The token of a forgotten job is refused. So is an edit's token on a later data set of the
same name: to make the edit might undo a later decision, and to call it done would let a script that rebuilds a data set
leave files out in silence. Memory has to end somewhere, so a user's own requests can still push out her oldest tokens.

**Test.** `an_edits_token_does_not_edit_a_later_data_set_of_the_same_name`,
`an_edits_token_is_known_after_thousands_of_others` and `a_flood_pushes_out_only_the_records_of_its_own_user`.

**Cost.** Up to about 20 MB of metadata. A script that rebuilds a data set needs new tokens for its edits.

**Left.** `a_token_is_known_however_much_its_user_has_asked_since` is expected to fail; with real processes the flood takes minutes.
No fix is possible while tokens are free text. A memory of bounded size has the same state after two
different sets of tokens, so for a token that is in only one of them it must either redo a repeat or refuse a new request. A Bloom filter does the second, more and
more often and in the end always, and so does a full ledger that refuses. Tokens with a date would let old ones be refused, but scripts choose their own.
