# One analyst's shares broke everybody's list

**How it showed.** After Eve shared 4,300 jobs with everyone and with 63 long names, `sluice shares` and `sluice unshare` failed
for all users.

**Cause.** Lists of shares were in no quota, and the reply that holds them passed the size of a message.

**Fix.** An analyst's lists may take 512 KiB. That is checked before a share is proposed, so an old log replays as before. Lists
that were already longer stay, and can be unshared.

**Test.** `one_analysts_lists_of_shares_are_bounded`.
