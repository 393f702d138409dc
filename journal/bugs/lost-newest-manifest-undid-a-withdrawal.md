# Losing the newest manifest undid the last change in silence

The manual knew of it, and called it an assumption. After an incomplete copy, a cohort served a sample whose withdrawal had been confirmed.

Nothing else recorded the newest number. Each commit now leaves [a receipt](../a-log-that-proves-itself.md), and a receipt without its manifest stops every command.

`a_copy_that_lacks_the_last_withdrawal_serves_nobody` shows it. `any_damaged_or_missing_file_is_named_and_gives_no_wrong_answer_and_no_deletion` no longer leaves that file out.
