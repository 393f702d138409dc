# Stand-ins were still sent after their removal

**Found by** an independent test of the changes to stand-ins.

**How it showed.** Half a minute after `data rm`, the files were still being copied.

**Cause.** Dropping a stand-in left its transfers in the slot table.

**Fix.** They are recalled, whether they wait, are suspended or are under way.

**Test.** `a_stand_in_is_sent_no_further_once_its_file_is_removed`.

**Cost.** Other small stand-ins in the same transfer are sent again.
