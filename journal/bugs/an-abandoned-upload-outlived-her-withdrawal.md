# An abandoned upload outlived her withdrawal

**Found by** an independent test of the operator's tools.

**How it showed.** `data add` was interrupted and repeated. After her withdrawal, the reads of the first try stayed in the trash.

**Cause.** Nothing tied those blocks to a file.

**Fix.** The catalog remembers abandoned uploads, and any withdrawal deletes them.

**Test.** `a_withdrawal_deletes_an_abandoned_upload_unless_a_lost_history_may_have_it`.

**A review of the fix** found that it missed an upload that was still pending at the withdrawal. That one is deleted when it is abandoned.
