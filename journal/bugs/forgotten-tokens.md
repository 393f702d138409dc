# Tokens were forgotten too soon

**How it showed.** An edit that was repeated with its token was made again if 1,000 others had followed it, or if the data
set had been removed and made anew. One analyst's 10,000 jobs pushed out everybody's jobs, and with them their tokens.

**Cause.** Tokens were kept in the records of their data sets and jobs, and the oldest job went first, whoever owned it.

**Fix.** Tokens are kept in ledgers of their own, of 100,000 records each. In these and among the jobs, room is made at the
cost of the user who has most. The token of a forgotten job is refused. So is an edit's token on a later data set of the
same name: to make the edit might undo a later decision, and to call it done would let a script that rebuilds a data set
leave files out in silence.

A user's own requests could still push out her oldest tokens, and a repeat was then a new job or edit. A memory of bounded size has the same state after two
different sets of tokens, so it must either redo a repeat or refuse a new request. It now does the second. Eight bytes of the hash of a token that is pushed out
are kept for good, and its repeat is refused. When a user has 2 million of those in a ledger, no more are kept, and every token that she chooses is refused too. A Bloom filter would hold a few times as
many, but would refuse sound requests at random long before. Only the leader consults these hashes, so old logs replay as before, and a ledger without any is stored as before.

**Test.** `an_edits_token_does_not_edit_a_later_data_set_of_the_same_name`,
`an_edits_token_is_known_after_thousands_of_others`, `a_token_is_known_however_much_its_user_has_asked_since`,
`spent_tokens_are_stored_and_refused_and_bounded` and `a_flood_pushes_out_only_the_records_of_its_own_user`.

**Cost.** Up to about 20 MB of metadata. A script that rebuilds a data set needs new tokens for its edits.

Each user can add up to 19 MB for jobs and as much for edits, which nothing removes.

**An independent review** found that this limit locked a user out for good, even one who never gives a token: after four years at a job a minute. A token that a command makes up now begins
with the same 64 random bits as its nonces, so the leader knows that no earlier command has used it, and accepts it at any time. A repeat with `--token` has other nonces, and is
judged as before. The tests are `spent_tokens_are_stored_and_refused_and_bounded` and `a_token_that_a_program_makes_up_is_known_as_its_own`; no cluster was taken to the limit. Beyond
it she can no longer choose tokens. The chance that a fresh token is taken for a spent one is below one in 10^12.

**A second reader** found that a late try of the same command could take effect twice beyond that limit. The command had to miss its answer, and stay paused until up to 100,000 later requests
had pushed out its receipt. We had thought that a bounded memory must allow either that or the lock-out. But the command knows what the leader has forgotten: each try now says whether an earlier one went unanswered.
Beyond the limit, such a try is refused unless its receipt is there. The tests are `a_late_try_of_a_command_is_refused_however_many_tokens_its_user_has_spent` for the ledger, and all of `lost_answers` for the client.

A token that an earlier build has pushed out is gone. The refusal of a job's spent token has no test of its own beyond the ledger's, since it takes 100,000 jobs.
