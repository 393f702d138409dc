# After an upgrade, a colleague's delivery hid a withdrawal from a folder's nightly reader

A review of the deliveries for each user found it. Format 8 does not say whose its deliveries were. The first user to write out changes took them over, and they were then forgotten.
If that was a colleague, the nightly reader's next list counted from nothing, and did not name a sample that had been withdrawn meanwhile.

Those deliveries now stay. Each later user's first list has every sample, and also those that have left since. If a sweep has erased such a name, she is asked for it, or for `--since none`.
`the_nightly_reader_hears_of_a_withdrawal_though_a_colleague_is_the_first_after_the_upgrade` in `old_disks/version_8.rs` shows it.
