# A damaged log silently forgot its last commit

**How it showed.** After a flipped bit in its latest write, a lone scheduler started without a warning, and a committed
job was running again.

**Cause.** `redb` cannot tell a damaged last commit from one that a crash interrupted, and goes back to the one before.

**Fix.** An empty commit follows every batch before it is acknowledged. Going back by one then loses nothing, and damage
to the batch is found in both. Two-phase commit costs the same, but still trusts the one bit that says which commit is
the later.

**Test.** `no_flipped_bit_silently_undoes_the_last_write` in `consensus`.

**Attacked.** An independent check killed a lone scheduler just after an upload, and started it on 26 damaged copies of
its log. Each page that the upload had changed was zeroed, each but the first was put back to its earlier content, and
the file was cut at five lengths. It refused 10 of them, and knew the upload with the other 16.

**Cost.** Each write to the log takes two syncs in place of one.
